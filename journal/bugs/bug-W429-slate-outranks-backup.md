# W429: a slate that was not given last outranked a working backup

**Found by** an independent tester, a model, on real processes. 

**Cause.** The order of preference was only that of the command line.

**Fix.** Slates come last in it, unless one is chosen. Two head-ends compare their sources by the same order.

**Test.** `test_w429_…` in tests/sources/test_switcher.py.

**Cost.** None.
