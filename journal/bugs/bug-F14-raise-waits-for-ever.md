# F14: a raise stayed `waiting` while a neighbour changed its ask

**Found by** an independent tester, a model, on real processes (`cluster/raise_waits_for_ever.py`).

**Cause.** An access point had one timer, which any change of its ask began again, even a fall.

**Fix.** It has one for each layer that it asks for, and the wait is that of the lowest layer which it lacks. So a raise above a layer that is already refused is refused at once.

**Test.** `test_f14_...` in tests/simulation/test_asks.py.

**Cost.** None.
