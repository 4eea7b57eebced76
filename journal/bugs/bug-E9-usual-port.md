# E9: of two runs started together, one exited 2

**Found by** an independent tester, a model, which started two runs with no `--port`.

**Cause.** Both found 8800 free, since neither listened on it until later.

**Fix.** The usual port is claimed among runs, as viewers' ports are.

**Tests.** `tests/testbed/test_this_machine.py`. The first build of 0.3.0 had made the window short enough for the tester's script to pass.

**Cost.** None.
