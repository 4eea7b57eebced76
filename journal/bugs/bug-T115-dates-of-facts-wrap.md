# T115: after a cut of 5.5 to 11 minutes, relays went unheard

**Found by** a tester, a model, on real processes. After a cut of 340 s, later failures were neither repaired nor patched.

**Cause.** A radio held a fact until it was acknowledged, however long, and a fact has only 16 bits of its frame. After 32,768 frames it read as one from the future, and so displaced every true fact on its subject,
in each radio and at the gateway.

**Fix.** A radio works out the whole date as it takes a fact, compares those, and drops one that is over 28,672 frames old. It also refuses one from the future, which a relay that was stopped in mid-thought could hand it.
A relay says everything afresh when it is back in touch, so nothing is lost.

**Cost.** A few bytes for each fact that a radio can hold. Packets are unchanged.

**Test.** `test_t115_` in `tests/simulation/test_long_absences.py`.
