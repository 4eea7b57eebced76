# W12: a signal while compiling was lost, or gave exit 1

**Found by** an independent tester, a model, which signalled first runs: of 38 signals, 2 were lost and 7 gave a traceback.

**Cause.** The handler raises, and Python passes over an exception in a callback from C, of which llvmlite has many. Separately, a child that had just
been forked still had its parent's handlers.

**Fix.** An interrupt that is passed over is raised again, and any error after one counts as the interrupt (`model/interrupts.py`). Signals are blocked
across a fork. Exit 1 for want of memory had been mended by the first build of 0.3.0.

That left [a crash](bug-W12-crash-while-compiling.md).

**A first attempt** sent the signal again from a timer. On a busy machine that could arrive inside the very hook that had set it, and be lost again.

**Tests.** `tests/testbed/test_endings.py`, and `test_refusals.py` for memory. The window at a fork has no test.

**Cost.** None.
