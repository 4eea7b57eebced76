# T2229: a page on a frozen disk gave a false reason, and held its port

**Found by** a tester, a model, on real processes. `apply` blamed the plan, the page ignored SIGTERM, and its successor could not listen.

**Cause.** The page waited without a word for the thread that writes site files. Python waits for such a thread at exit, and it kept the port after SIGKILL. The writers of waiting orders and of the logbook could keep it too.

**Fix.** The page says that the disk does not answer once that thread has not run for a second. It goes by the thread's CPU time, since a time limit would never let a large city's files be finished. No writer is waited for at exit. `page` and `node` on real roofs now use the closer, which only the emulator's commands had (`nodes/hosting/closer.py`).

**Cost.** Each of those commands has one more small process.

**Test.** The one named T2229 in tests/standalone/test_frozen_disks.py covers the reason. Only the tester's script covers the restart, since that needs a disk that really freezes.
