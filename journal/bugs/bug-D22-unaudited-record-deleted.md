# D22: two quick restarts deleted a long run's record before its audit

**Found by** an independent tester, a model. A run that had filled its cap ended by SIGTERM, and the next was restarted before it had audited that one.
The third run deleted it, so its breach was never told.

**Cause.** Only the newest earlier record was spared, and one full record with any other is over the cap.

**Fix.** Audited records go first. The others go only to fit in twice the cap, and the log says that they were not audited.

**Tests.** `tests/testbed/test_earlier_records.py`.

**Cost.** Earlier records can take twice the cap. Sparing them without limit would let a run that keeps crashing fill the disk.
