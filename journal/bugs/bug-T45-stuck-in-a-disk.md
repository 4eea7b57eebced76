# T45: a controller that was stuck in its disk kept the next run dark

**Found by** an independent tester, a model, who froze one controller's disk and restarted the air. There was no video until the thaw.

**Cause.** A keeper waited without limit for a killed node to be gone, and for a paused one to stop. No signal reaches a thread inside a frozen disk. So the keeper never sent its roster, which the conductor awaited.

**Fix.** Every wait for a signal to take effect gives up after 0.25 s on a group with a thread in that state (`net/processes.py`). Such a process runs no more of its own code. It still holds its ports and files,
so only that node's next life waits for it, and the log says so.

**Test.** The one that names T45 in `tests/testbed/test_keepers.py`, for a kill, a pause and a restart.

**Cost.** A command that ends may leave such a process, until its disk answers. A restart with an empty or an old disk still holds up that controller's keeper, which must itself write there.

**A false alarm.** At shutdown on a busy machine, keepers called relays stuck that were not. One look at a thread in state D was enough, and a wait for a kernel lock is in that state too. That is the likely cause, and was not traced.
A thread now counts only if it is in that state at two looks, and has not run between them.
