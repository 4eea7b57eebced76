# W780: an `apply` waited if the store stopped just after it was taken

**Found by** a model, while it fixed W644.

**Cause.** The head-end and a controller may die between the order and its commit, and a full disk is noticed only by a write. The commit may then be in etcd's log, so a refusal could be false.

**Wrong guess.** That this could not be helped, since more rounds only move the moment of doubt. They do, but the doubt can be moved to where it is harmless.

**Fix.** An `apply` is stored with a fallback, and is final only once its sender has read it in the store and has confirmed it. A sender that has waited 2.9 s refuses it, and never confirms.
If the doubtful commit turns up later, the sender or the leader goes back to the fallback, even after a restart of everything. If the confirmation is what is in doubt, the mesh is in force already.

**Cost.** One more commit for each `apply`. A refused mesh that turns up late may be on the air for a moment.

**Tests.** `test_w780_...` in tests/faults/test_orders_model.py, which tries every interleaving, and in tests/faults/test_order_client.py and tests/simulation/test_rollouts.py.
