# W113: an ordered pause outlived its run, and was blamed on `outside`

**Found by.** An independent tester, a model, on real processes in network namespaces.

**How it showed.** The node stayed stopped after the air's command had restarted, and the audit excused the darkness.

**Cause.** See [X4](bug-X4-an-ordered-pause-outlives-its-conductor.md). A relay that had been ordered to start misconfigured outlived its run in the same way.

**Fix.** X4's fix ends the pause. The keeper now also kills such a relay when a new conductor comes, which starts it afresh.

**Tests.** `test_x3_` in `tests/cluster/test_lost_air.py`, and `test_t109_` in `tests/cluster/test_deputys_promises.py`.
