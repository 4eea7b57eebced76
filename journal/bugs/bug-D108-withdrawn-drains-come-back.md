# D108: a restart of the air's command undid confirmed undrains

**Found by** a tester, a model, on real processes.

**Cause.** The new command read the kept commits in order, took each one's drains and none of its undrains, and then stored the union as a new order.

**Fix.** Until its claim is stored ([D107](bug-D107-orders-before-the-store-is-read.md)), a desk makes the world equal to each commit that it reads, and orders nothing. It starts and stops no roof by a commit that is older than the epoch on the air.

**Tests.** Those named D108 in tests/faults/ and tests/simulation/test_restarted_order_clients.py.
