# T31: a missing backup kept the head-end's role down

**Found by** an independent tester, a model, on real processes.

**Cause.** The keeper checked every source at each start.

**Fix.** [T9's](bug-T9-restart-without-the-source.md).

**Test.** `test_t31_e14_…` in tests/head_end/test_launch.py.

**Cost.** None.
