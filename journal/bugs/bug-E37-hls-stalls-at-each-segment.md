# E37: HLS stalled at each segment on an ordinary line

**Found by** an independent tester, a model, who tried the fix of E28 on real processes. With 6 s segments that took 3 s to come, viewers got 2 s of held picture and slate each time.

**Cause.** E28's fix fetched a segment whole before FFmpeg had a byte of it, and the reader is only 1 s ahead.

**Fix.** A segment is handed on as it comes (video/downloads.py), and decrypted so too.

**Test.** `test_e37_…` in tests/video/test_hls.py.

**Cost.** None.
