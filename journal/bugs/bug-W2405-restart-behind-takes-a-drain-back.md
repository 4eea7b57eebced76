# W2405: a roof that rebooted behind a drain had the drain taken back

**Found by** a tester, a model. `drain` said that a sound way round brought no video.

**Cause.** Every roof behind a drain that lost its picture was counted against the way round, even one that had itself gone.

**Fix.** A roof that goes silent is not counted if it never heard the drained roof, has the same feeder as before, and that feeder has video. The drain is still not called safe until those who must speak have done so.

**A first fix** looked only at roofs that were believed dead. A real roof with one link is seen only as a cut link, so the script still failed.

**Cost.** None. A roof that changes to the new path and reboots just then cannot be told from one that the path has failed, so that drain is still taken back.

**Test.** `test_w2405_...` in tests/web/test_detours.py.
