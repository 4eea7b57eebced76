# E74: late HLS segments were given up too soon if the newest two were short

**Found by** an independent tester, a model, who tried the fix of E69 on real processes. It came from that fix. Segments of 4, 4, 1 and 1 s that came 3.6 s late gave 4 to 5 s of slate.

**Cause.** The newest two lengths were taken for what is in hand.

**Fix.** The wait goes by the longest segment that is listed.

**Test.** `test_e74_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** While one long segment was listed among short ones, a segment that never came was waited for too long. That is E77.
