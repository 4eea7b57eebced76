# D2787: an order with many names hides a lost order of its kind (open)

**Found by** a tester, a model, in the code. A test of the merge then showed it.

**How it shows.** The whole store is lost, and goes on from a head-end's stale copy. Before the other head-end starts, a notice is given for over 16 access points. The other's later notices are then not given back, even for other access points. Drains are the same.

**Cause.** The list of last orders has room for 128 things, so an order with over 16 names counts as one on all of its kind. A give-back never undoes a later order.

**Not fixed.** Two fixes were weighed, and neither was built. More names, or a Bloom filter of them, only move the limit, and every commit carries the list. Reading the names off the standing notices fails for a withdrawal, and to guess wrongly would bring a withdrawn notice back.

**Test.** `test_d2787_...` in tests/model/test_lost_orders.py is expected to fail.
