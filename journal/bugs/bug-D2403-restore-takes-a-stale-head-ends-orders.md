# D2403: a restored store took a stale head-end's orders

**Found by** a tester, a model. One head-end was off while orders were given. Every controller was then restored, and that head-end started 10 s before the other. The later drain, guarantee and withdrawal were lost.

**Cause.** The leader leapt the serial with the orders of the first active head-end. They then outranked the other's later copy, which was overwritten. A standby sends no status, so its copy was never offered at all.

**Fix.** A leap changes neither the receipts nor the list of last orders, so those show whether the stored orders descend from a copy (`model/lost_orders.py`). A head-end whose copy they lack keeps it, and asks for it with an ordinary request, as a page would. What has been ordered since the restore stands, thing by thing. If the leader refuses it, [each doubtful order is asked for alone](bug-D2821-a-give-back-dropped-a-harmless-drain.md).

The list's first entry, which stands for all earlier orders, used to take the leapt serial, and so hid the loss. It now takes that of the last request before it, which is all that a waiting order needs.

**Not chosen.** Waiting for both head-ends would keep a show dark while one is broken, and a bounded wait only moves the limit. Storing the serials that each leap skipped would need format 2, and says no more.

**In format 1** this stayed open at first. With no list of last orders, any request that was answered before the second head-end started hid the loss. A three-way merge was weighed, but nobody keeps the orders at the fork, and it cannot see an order that changed nothing. The list now travels in [an annex](../orders-that-wait.md#format-1) that 0.5.0 stores unread.

**What is left.** A page of 0.5.0 says nothing of what its order was about, and `undrain` of a roof that is not drained sends the very same request as no change at all. So its order counts as one on everything, and stands. Where both lines have an `apply`, the later stands whole.

**Cost.** One more commit. Until the second head-end starts, the older orders are in force.

**Tests.** `test_d2403_...` in tests/controller/test_lost_orders.py, and tests/model/test_lost_orders.py, which checks 400 random histories in each format against a store that lost nothing. The earlier expected failure had the second head-end send a status, which a standby never does. The script passes with a backup and with `--empty`.
