# E66: live HLS whose segments came a moment after their playlist was the slate a third of the time

**Found by** an independent tester, a model, who tried the fix of E58 on real processes. It came from that fix, and a mirrored folder shows it.

**Cause.** Reading ahead asks for a segment as soon as it is listed, and a missing one was passed over at once.

**Fix.** It is asked for again until it would be played, which is two segments later.

**Test.** `test_e66_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** A segment that never comes uses up what has been read ahead.
