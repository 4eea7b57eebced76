# D2000: withdrawn orders came back

**Found by** two testers, both models. A page that regained its line drained a roof and showed a notice that had been withdrawn on another page. With five pages, an order whose receipt had been pushed out ran twice.

**Cause.** The page made each order again on top of the newest, until it saw a receipt. It also looked only at the last of the commits that came together.

**Fix.** The standing orders list the last order on each subject, and an order that has waited, or whose receipt may have been missed, gives way to a later one. [The design](../orders-that-wait.md) has the failed attempts.

An order also gives way once its 7 s are over, even if its page was stopped and could not say so. One that lay unread in a stopped page's socket until its sender hung up was suspected too, but none of nine was carried out.

**Cost.** Up to 128 entries of some 40 bytes in each commit on real roofs, in format 2. In format 1 a waiting order gives way to any other page's order. A page that is cut off also gives way to an earlier order that it never read. Each such refusal is listed.

**Tests.** `test_d2000_...` in tests/model/test_outbox.py and tests/web/test_waiting_orders.py.
