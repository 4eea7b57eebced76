# F2225: a thread in a frozen cache held the head-end's port

**Found by** a tester, a model, on real processes. The successor could not listen, and the command ended.

**Cause.** A killed process keeps its open files for as long as one thread is inside a frozen disk. The cache's writer and `RestartMemory`'s are threads of the head-end.

**Fix.** Those threads, the log's and the page's writer of site files take a table of open files of their own, with no socket in it (`system/disk_threads.py`). The process's ports then close when its other threads end. The emulator's head-end runs the same code.

**Not built.** A process for each write would have to be forked beside the encoder's threads. The closer that commands use would cost one more process for each head-end, and leave an orphan at each restart.

**Cost.** It takes `close_range`, of Linux 5.9. On an older kernel the bug stays. If Python's collector happens to run in such a thread, a file that nobody had closed stays open.

**Test.** The one named F2225 in tests/standalone/test_frozen_disks.py.
