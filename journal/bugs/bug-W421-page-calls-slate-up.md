# W421: `lanterncast page` said that the source was up while viewers got the operator's slate

**Found by** an independent tester, a model, on real processes. 

**Cause.** It goes by the head-end's lineup, in which a slate was a source like any other.

**Fix.** The lineup says whether the last picture was a slate, the built-in one included.

**Test.** `test_w429_w421_…` in tests/sources/test_switcher.py.

**Cost.** None.
