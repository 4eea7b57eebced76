# W2860: an emulated cluster's page called its own controllers refused

**Found by** reading the output of earlier bugs' scripts, which passed. With nothing failing, three of them quoted the label "Refused for its release: controller 0, controller 1, controller 2".

**Cause.** Since 13046191 the machines of an emulated cluster state that they speak only format 2. The air's page learns no format from commits, so it went on believing in format 1. Every cluster on several machines therefore read as degraded, which hid each lesser trouble, and every emulated run's `/status` gave `format` 1. It came in during this round and was never released.

**Fix.** Without real roofs the page believes in the newest format from the start. It cost nothing.

**Tests.** `test_w2860_...` in tests/cluster/test_live_run.py, seen to fail. `test_machines_are_lost_and_replaced_by_empty_ones` now checks on real processes that nobody is refused.
