# W2405: a roof that rebooted behind a drain had the drain taken back

**Found by** a tester, a model. `drain` said that a sound way round brought no video.

**Cause.** Every roof behind a drain that lost its picture was counted against the way round, even one that had itself gone.

**Fix.** A roof is not counted while a roof or link is reported down on both its old path and its new one, nor for the promised 3 s after that. Its own death is such a failure, and so is the loss of all video. The word of a roof that is dark itself does not count. The drain is not called safe until those who must speak have done so.

**Earlier fixes.** The first looked only at roofs that were believed dead, but a real roof with one link is seen only as a cut link. The second left out the roofs that change to the new path, so one of those that rebooted still had the drain taken back. The third looked only at the old path, and only below a drain (W2640, W2641).

**Cost.** None.

**Test.** `test_w2405_...` in tests/web/test_detours.py.
