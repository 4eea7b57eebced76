# W264: a dead standby's sources read `up` for 3 s

**Found by** an independent tester, a model, who saw it once.

**Cause.** Its last report counted until it was stale.

**Fix.** It is dropped once a head-end is known to be down.

**Test.** `test_w264_…` in tests/web/test_operator_monitor.py.

**Cost.** None.
