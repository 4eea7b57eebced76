# D2401: in format 1, `restart` ended an operator's drain

**Found by** a tester, a model. The operator drained a roof, on the same page, while `restart` had it drained.

**Cause.** The page knew that the drain had become the operator's, but looked at owners before `restart`'s undrain only in format 2.

**Fix.** The store says which drains are `restart`'s in format 1 too. It has no field for that, so each was at first listed once more among the drained, under a name that no mesh has. They are now in [the annex](../orders-that-wait.md#format-1).

**A first fix** had the page remember the drains that an operator had given. It missed those given on another page, or before the page's restart. That memory is gone.

**Cost.** A page of 0.5.0 leaves the mark as it is, so a drain that is given there is not seen.

**Test.** `test_d2401_...` in tests/web/test_waiting_orders.py.
