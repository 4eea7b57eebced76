# E51: a source that listened on the page's port was not refused

**Found by** an independent tester, a model, as a lead. On real processes viewers then had the slate for good.

**Cause.** The head-end tries its port while the page's is held but not yet listening, which the system allows.

**Fix.** At a first start, the port is also compared with those that the cluster uses for the page, the air and the head-end on that machine.

**Test.** `test_e51_…` in tests/head_end/test_launch.py, which failed without the fix.

**Cost.** None.
