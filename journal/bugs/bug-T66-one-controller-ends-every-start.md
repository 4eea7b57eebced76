# T66: one controller that could not open its folder or port ended every start

**Found by** an independent tester, a model, on real processes: the air exited 13 times in 70 s, with a sound majority up. With that machine simply off, the run started.

**Cause.** Any node's failure ended a run that was still starting.

**Fix.** In a run without a scenario, a controller or head-end that crashes, or whose own machine lacks a port, a folder or a working etcd, counts as one that has not come. It is logged and restarted.
The run ends only if it cannot do without all those. What the store says of all its disks, such as that most are damaged, still ends it: only the founder says that, so no majority would.

**Test.** `test_t66_…` in `tests/testbed/test_orderly_restart.py`.

**Cost.** The record has that node's crashes, so the run's audit fails, as it would after the start.
