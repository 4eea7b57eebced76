# E69: one live segment that never came gave 4 s of slate

**Found by** an independent tester, a model, who tried the fix of E66 on real processes. It came from that fix.

**Cause.** The wait was two of the playlist's target durations, which can be far more than what is in hand.

**Fix.** It goes by the segments' own lengths.

**Test.** `test_e69_e70_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** None.
