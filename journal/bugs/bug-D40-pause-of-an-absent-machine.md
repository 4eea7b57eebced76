# D40: a `pause` of a node whose machine was away was confirmed and dropped

**Found by** an independent tester, a model, on real processes in network namespaces. The relay ran once its machine was back.

**Cause.** Such a node is paused on record already, and `pause` passed over whatever is.

**Fix.** It also takes those that run out of reach. Their keeper gets the order when it is back, and the answer names them. The record has only the first pause.

**Test.** `test_d40_…` in tests/testbed/test_orders.py, which failed without the fix.

**Cost.** None. A node that has no process, because its machine has never come or has rebooted, starts unpaused, as does any paused node whose keeper dies.
