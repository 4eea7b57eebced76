# Z861: the trial killed a relay that had not yet loaded

**Found by** a developer, a model, who ran `test_twelve_relays_…` beside load. It failed with 11 senders.

**Cause.** Video found its way round r4, which was still loading but was on the plan's path. The trial killed it before it had sent anything, so the kill showed nothing.

**Fix.** The trial first waits until its capture has a packet of every relay that a gateway can reach. After 30 s it warns and goes on, since a user's links may lose everything.

**Test.** `test_z861_…` in tests/trial/test_edges.py.

**Cost.** A trial in which a relay never sends takes 30 s longer.
