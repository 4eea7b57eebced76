# F1404: a sender of the base alone never said that it was strained

**Found by** rough night 3132, in which one roof starved four times in 25 s, for up to 2.35 s.

**Cause.** Its link drifted from 6 to 18%, and its feeder had one slot. Drift is believed only at a strained relay. A queue was strain once it was 1 s old, but such a sender skips its queue at 0.9 s. So the plan never changed.

**Fix.** A base layer's queue that stays over 0.3 s long for a second is strain too.

**Test.** `test_f1404_...` in tests/simulation/test_heavy_loss.py.
