# W108: with the controllers cut off from each other, `apply` was half carried out

**Found by** a tester, a model, on real processes.

**Cause.** The refusal counted live controllers, while `/status` asked whether they were in the store. And relays and front ports were told of moved access points before the store had the order.

**Fix.** Both ask one function. Relays and front ports go only by a mesh that is stored, which also covers a majority that is lost just after the order.

**Test.** The one named W108 in tests/faults/test_order_client.py.

**Cost.** A new access point is served one commit later.
