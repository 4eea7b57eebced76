# D2786: a give-back revived a guarantee that an `apply` had ended

**Found by** a tester, a model, in the code. A test of the merge then showed it.

**Cause.** An `apply` that removes an access point ends its guarantee, but is listed only as an order on the mesh. Both sides then had the same last order on that guarantee, and a tie went to the stale store.

**Fix.** Such a tie goes to the side whose `apply` stands.

**Cost.** None.

**Test.** `test_d2786_...` in tests/model/test_lost_orders.py.
