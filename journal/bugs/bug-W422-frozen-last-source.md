# W422: a frozen camera with no working backup stayed on the air, and counted as up

**Found by** an independent tester, a model, on real processes. 

**Cause.** The switcher passed its pictures on as new ones.

**Fix.** A frozen source that nothing can replace gives way to the slate, until it moves or is chosen.

**Test.** `test_w422_…` in tests/sources/test_switcher.py.

**Cost.** None. A lone source is still never taken for frozen, since the operator could not overrule that.
