# D109: an `apply` that replaced an only path was confirmed before its removals were stored

**Found by** a tester, a model, on real processes. After Ctrl-C and a new run, the removed roof was back.

**Cause.** The old path is kept until the new one has run for 0.8 s. Only the mesh with both paths was stored, and the one that was asked for lived in the desk.

**Fix.** The same commit holds both (`StandingOrders.goal`), and any later desk finishes the change.

**Test.** The one named D109 in tests/faults/test_order_client.py.

**Cost.** For those seconds a commit holds two alterations.
