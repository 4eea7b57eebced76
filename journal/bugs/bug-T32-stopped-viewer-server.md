# T32: a stopped viewer server was never restarted, and the label said Live

**Found by** an independent tester, a model, with SIGSTOP. None of 20 newcomers got a picture in 40 s.

**Cause.** A server's watchdog counts its own CPU time, so that a starved one is spared, and a stopped one uses none. Its launcher did report the stop, but the conductor heeded that only for roles.

**Fix.** The conductor lists a stopped viewer server or front port at once, and after the documented 6 s has its launcher replace it. A timer on the wall clock inside the server was the wrong tool:
a stopped process gets no signal until it runs again, and it would then kill every server of a machine that had been paused.

**Tests.** `tests/testbed/test_stopped_servers.py`, and those that name T32 in `test_watching.py`, `test_live_run.py` and `tests/web/test_operator_monitor.py`.

**Cost.** A server cannot be held stopped for over 6 s. One that sleeps for ever in a system call is still seen only by a watched relay; it makes no call that is known to block.

[W77](bug-W77-frozen-viewers-read-as-kept.md) replaced this fix: the launcher watches each server's pulse, and replaces a silent one after 1 s.
