# D2400: a waiting order could not be cancelled on another page

**Found by** a tester, a model. With no majority, a notice was given on one page and withdrawn on another. The notice was stored first, and the withdrawal was refused.

**Cause.** The fix of [D2000](../orders-that-wait.md) had a waiting order give way to whatever was *stored* after it was given, even to an order that had been given before it.

**Fix.** A request says when its order was given, by the network's clock, and the list of last orders keeps that. A waiting order does not give way to one that is known to be earlier. An entry's time never goes back, so an earlier order can hide neither a later one nor that the waiting one has run already. A page that has not heard the network's time gives none, and is treated as before. The page's own count of frames was used first, but it is set only once and so drifts.

**In format 1** the later order was at first still refused, since the time was a new field. It was next the upper part of the request's number, and now travels in [the annex](../orders-that-wait.md#format-1).

**Cost.** A number in each entry.

**Tests.** `test_d2400_...` in tests/web/test_waiting_orders.py and tests/model/test_outbox.py.
