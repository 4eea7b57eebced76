# D2006: after a restore, a page ran an old request again, wrote no site files, or crashed

**Found by** two testers, both models.

**Cause.** A page sent its last request again on every connection, and serials began again, so that request's turn came a second time. A page also took epochs to rise and the mesh to grow for ever.

**Fix.** An answered request is not sent again, and [no serial is given twice](../orders-that-wait.md). Each commit that a reader is sent names the store's generation and newest epoch. If a new generation lacks what the page has read, or the mesh shrinks, the page logs that and begins again. A contradiction within one generation is still shown as a broken promise. Since head-ends now keep an epoch with the orders, most restores also leap.

**Cost.** After a restore the page is away for about a second, and its totals begin again.

**Tests.** `test_d2006_...` in tests/controller/test_lost_orders.py, tests/web/test_waiting_orders.py and tests/store/test_restored_history.py.
