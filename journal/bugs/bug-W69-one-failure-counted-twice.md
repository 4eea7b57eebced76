# W69: one failure counted twice in `lanterncast_node_failures_total`

**Found by** an independent tester, a model, as a lead. On real processes, SIGSEGV to a keeper of six relays counted six as `outside` and six as `crash`.

**Cause.** A node that hangs, or whose keeper crashes, is recorded as paused and then as killed. Each event was counted.

**Fix.** A kill does not count if the node is already paused unasked. The first fix asked for the same cause, which missed a keeper's crash: its line closes before the crash is known.
A counter cannot take anything back, so a pause from outside is now counted a second later, or when it ends, as a crash if that is known by then. The same run then counted six, as `crash`.

**Tests.** `test_w69_…` in tests/testbed/test_exit_codes.py, and in tests/testbed/test_live_run.py, which failed without the second fix.

**Cost.** A failure from outside can reach the counter a second of air time late. A crash that is known later than that counts as `outside`, though the record has it as a crash.
