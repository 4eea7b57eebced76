# K1723: the page was slow to list roofs that had only just been dark

**Found by** a model as checker, once. Nine roofs were listed 4.3 s after their viewers froze.

**Cause.** A sign of darkness waited for the whole delay, but a relay that has just resumed plays with much less.

**Fix.** After a spell the wait starts at 0.5 s, and grows as the relay eases back.

**Test.** The one named K1723 in `tests/standalone/test_tallies.py`.

**Left.** A gateway that is off is still listed as dark only after that wait, since it may only have lost its cable.
