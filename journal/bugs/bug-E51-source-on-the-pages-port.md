# E51: a source that listened on the page's port was not refused

**Found by** an independent tester, a model, as a lead. On real processes viewers then had the slate for good.

**Cause.** The head-end tries its port while the page's is held but not yet listening, which the system allows.

**Fix.** At a first start, the port is also compared with all that the cluster uses on that machine. The first fix left out those of controllers, shards, viewers and the standby.

**Tests.** `test_e51_…` in tests/head_end/test_launch.py, which failed without the fix.

**Cost.** None.
