# D2644: a copy that was given back undid orders that it never had

**Found by** a tester, a model, in the fix of [D2403](bug-D2403-restore-takes-a-stale-head-ends-orders.md). The store was lost twice, and went on first from one head-end's copy and then from the other's. The first gave back its one guarantee, and erased a drain and a notice.

**Cause.** The merge took the copy for everything that had not been ordered since its serial. That holds only if the stored orders branched off the copy's past, and this copy had leapt too.

**Fix.** For each thing, the side whose last order on it is later stands.

**Test.** `test_d2644_...` in tests/model/test_lost_orders.py.
