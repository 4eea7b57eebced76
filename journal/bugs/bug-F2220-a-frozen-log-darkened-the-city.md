# F2220: a frozen disk under a log darkened the city

**Found by** a tester, a model, on real processes. A head-end stopped at its first warning, and a roof did not replace its dead relay.

**Cause.** The fix of T8, a pipe that drops what it has no room for, was used only under the emulator.

**Fix.** It is now `nodes/hosting/log_pipe.py`, and `relay`, `node` and `page` use it too. Its thread holds no ports (F2225). On real roofs a command that ends waits only 1 s for its last lines.

**Cost.** Each command has one more thread. Lines are lost once 1 MB waits.

**Test.** The one named F2220 in tests/standalone/test_frozen_disks.py.
