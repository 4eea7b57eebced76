# D2787: an order with many names hides a lost order of its kind (open above 1,024 names)

**Found by** a tester, a model, in the code. A test of the merge then showed it.

**How it showed.** The whole store is lost, and goes on from a head-end's stale copy. Before the other head-end starts, a notice is given for over 16 access points. The other's later notices are then not given back, even for other access points. Drains are the same.

**Cause.** The list of last orders has room for 128 things, so an order with over 16 names counted as one on all of its kind. A give-back never undoes a later order.

**Partly fixed.** Such an order now has one entry with all its names, which takes the room of one for each 16. That moves the limit to 1,024 names, and no further, since every commit carries the list. A Bloom filter would only fill up later. Reading the names off the standing notices fails for a withdrawal, and to guess wrongly would bring a withdrawn notice back.

**Cost.** The list may hold 2,048 names, where it held 128, and large orders push the older out of it sooner.

**Tests.** `test_d2787_...` in tests/model/test_lost_orders.py, of which the case beyond the limit is expected to fail.
