# W69: one failure counted twice in `lanterncast_node_failures_total`

**Found by** an independent tester, a model, as a lead.

**Cause.** A node that hangs, or whose keeper crashes, is recorded as paused and then as killed. Each event was counted.

**Fix.** A kill does not count if the node is paused for the same cause.

**Test.** `test_w69_…` in tests/testbed/test_exit_codes.py.

**Cost.** If a keeper's line closes before its crash is known, its nodes still count once as `outside` and once as `crash`, as the record has them. A counter cannot take the first back.
