# W71: a viewer server that was killed left no trace

**Found by** an independent tester, a model. SIGKILL ended every viewer's stream, with no event, no line on the page and no metric. A crash had its event, but moved no metric, so no alert fired.

**Cause.** A launcher told the conductor only of crashes, since a role's other ends show in its nodes. A server has no nodes. The count of failures went by nodes too.

**Fix.** The launcher tells of every end that it did not ask for, with the cause. A server's is recorded as a `kill` that names no node, listed and counted.

**Tests.** `test_w71_*`. T32's test asserted that the record had no event after a stopped server was replaced, against the manual. It now asserts the event.

**Cost.** The audit takes that event for a failure, like any other, so the seconds after it are not judged as calm.
