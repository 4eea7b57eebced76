# D2401: in format 1, `restart` ended an operator's drain

**Found by** a tester, a model. The operator drained a roof, on the same page, while `restart` had it drained.

**Cause.** The page knew that the drain had become the operator's, but looked at owners before `restart`'s undrain only in format 2.

**Fix.** In format 1 the page remembers the drains that an operator has given, and leaves those out of that undrain. Ending only the drains known to be `restart`'s was not chosen, since a page that restarts during an upgrade would then leave a roof drained.

**Cost.** None. In format 1 a drain that was given on another page, or before this page's restart, is still not seen.

**Test.** `test_d2401_...` in tests/web/test_waiting_orders.py.
