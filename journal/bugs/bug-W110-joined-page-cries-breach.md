# W110: the page of a joined run said that a promise was broken

**Found by.** An independent tester, a model, on real processes in network namespaces.

**How it showed.** `/status` and the critical alert said so for good, and the audit found no breach.

**Cause.** The page's first sample took the whole age of the show for an outage of whoever was dark then.

**Fix.** It came with [X1](bug-X1-a-keeper-dies-under-a-deputy.md).

**Tests.** `test_x1_` in `tests/web/test_operator_monitor.py`.
