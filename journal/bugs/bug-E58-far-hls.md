# E58: live HLS from a far server stood still at every segment

**Found by** an independent tester, a model, on real processes. With 0.35 s for each answer, 148 of 907 pictures were held.

**Cause.** Two playlists and two segments are fetched one after another, by a reader that was only 1 s ahead. Only fMP4 was read ahead.

**Fix.** All HLS is read ahead. The check at the start is not, since its reader would be closed only at the next segment.

**Test.** `test_e58_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** Up to 1,500 packets in memory. A server whose answers add up to more than a segment's length still cannot keep up.
