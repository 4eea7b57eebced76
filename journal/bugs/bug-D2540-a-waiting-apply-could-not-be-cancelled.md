# D2540: a waiting `apply` could not be cancelled

**Found by** a tester, a model, as a lead from the code. A test on real controllers with a virtual clock then showed it.

**Cause.** The opposite order is an `apply` of the mesh as it still is. It names the mesh that it was compared with, and by its turn the first had changed that, so it was refused.

**Fix.** An `apply` that changes nothing, given while another waits on the same page, is not held to that comparison. Like any waiting order it still gives way to a later one.

**Cost.** None. Another page refuses any `apply` at once while it knows that there is no majority, so this order must be cancelled on the page that took it.

**Test.** `test_d2540_...` in tests/web/test_waiting_orders.py.
