# W51: a controller on a hung disk was blamed for what others did to it

**Found by** an independent tester, a model, on a frozen file system. After `kill -9` it read as `stall`. After a kill, a restart, a pause and a resume it read as `crash`.

**Cause.** `waitpid` tells nothing while a thread is in a disk, and only the supervisor looked for itself. And a pause forked a node that was waiting for its stuck forerunner, which still held the folder and the ports.

**Fix.** Keepers of a controller or a head-end watch its main thread as the supervisor does, through `testbed/stuck.py`, for stops as well as ends. A node that is paused while it waits is forked only when it is resumed.

**Test.** The two that name W51 in tests/testbed/test_keepers.py.

**Cost.** Four looks a second at /proc. A node that waits for its forerunner still counts as live, so the page names its cables and not its disk.
