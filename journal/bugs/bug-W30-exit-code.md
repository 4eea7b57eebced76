# W30: `run` exited 0 after a crash that a full disk had kept out of the record

**Found by** an independent tester, a model, which filled the record's disk for good and then made a relay crash.

**Cause.** The exit code was the audit's alone, and the audit judges only what was saved. The size cap can hide a collision in the same way.

**Fix.** The conductor remembers any crash, stall or collision that it saw, and then the run exits 1 whatever the record says. Otherwise a run whose last
save failed exits 2.

**Tests.** `tests/testbed/test_exit_codes.py`.

**Cost.** None. An outage that the cap has forgotten still does not count, since only the audit can tell whether it was excused.
