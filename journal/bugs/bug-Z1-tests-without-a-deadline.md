# Z1: no test had a deadline

**Found by** CI, which ended a run after 90 minutes with two tests to go, and named neither.

**Cause.** Nothing bounded a test. A stopped or deadlocked browser ignores SIGTERM, so even the clean-up after a failure could wait for ever.
Passing tests kept their folders, 16 GB of etcd's logs, and a missing browser was a skip, which reads as a pass.

**Fix.** `tests/conftest.py` ends a worker whose test passes its deadline, with its stack and its child processes. xdist then names the
test and starts another worker. Under `CI` a skip fails the run. `.ci/run` has its own deadline, and a PID namespace that nothing outlives.
Only failed tests keep their folders. A race in the page's "Restore all" test now waits for the world, and not for the button.

**Test.** `tests/test_deadlines.py` runs a small suite with a hang inside an xfail, and one with a skip.

**Not chosen.** An exception from a timer cannot leave a C call, and `xfail` would swallow it. The timers of pytest and
pytest-timeout are cancelled when a test fails, before its fixtures are torn down.

**A wrong guess.** 300 s seemed ample. On a machine with twice as much work as cores, one simulation of lantern-bay took 231 s, so it is 600.

**Cost.** None to the product. The check of each worker's exit found [Z5](bug-Z5-srt-at-exit.md) in its first run.
