# Z4: the test of a viewer's address after a crash failed beside other tests

**Found by** the 0.2.0 release's own test runs.

**Cause.** The test was right. A run took the first free block of ports, so another run that started between the crash and the restart moved every viewer's address.

**Fix.** The first build of 0.3.0 mended it: the machine remembers each run's ports, and gives them away last. [A viewer's port](../viewer-ports.md) has the options that lost.

**Test.** `test_a_runs_ports_outlast_a_changed_mesh_and_other_runs_and_two_runs_never_share_any` starts the other run in between.

**Cost.** One small file in the cache folder.
