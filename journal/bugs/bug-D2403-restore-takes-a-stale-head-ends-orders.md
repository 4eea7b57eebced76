# D2403: a restored store takes a stale head-end's orders (open)

**Found by** a tester, a model. One head-end was off while orders were given. Every controller was then restored, and that head-end started 10 s before the other. The later drain, guarantee and withdrawal were lost.

**Cause.** The leader leaps the serial with the orders of the first active head-end. They then outrank the other's later copy, which is overwritten.

**Not fixed.** No fix was tried before the release. Waiting for both head-ends would keep a show dark while one is broken, and a bounded wait only moves the limit. The orders would have to name the serial that they leapt from, so that a later copy can replace them while no new order has been given. Until then, start first the head-end that was active last.

**Test.** `test_d2403_...` in tests/controller/test_lost_orders.py is expected to fail.
