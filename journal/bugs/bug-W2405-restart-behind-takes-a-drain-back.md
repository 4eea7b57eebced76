# W2405: a roof that rebooted behind a drain had the drain taken back

**Found by** a tester, a model. `drain` said that a sound way round brought no video.

**Cause.** Every roof behind a drain that lost its picture was counted against the way round, even one that had itself gone.

**Fix.** Taking an order back helps only those whose old path still works. So a roof is not counted while it, or a link or roof on that path, is reported down by a relay that is sure to be heard, nor for the promised 3 s after that. The drained roof still hears its neighbours, so this holds for them too. The drain is not called safe until those who must speak have done so.

**Earlier fixes.** The first looked only at roofs that were believed dead, but a real roof with one link is seen only as a cut link. The second left out the roofs that change to the new path, so one of those that rebooted still had the drain taken back.

**Cost.** None. An `apply` removes the old link, so there nothing can tell a neighbour's reboot from a new path that is dead, and the file is taken back.

**Test.** `test_w2405_...` in tests/web/test_detours.py.
