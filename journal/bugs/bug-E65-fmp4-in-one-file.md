# E65: fMP4 HLS in one file was refused

**Found by** an independent tester, a model, who tried the fix of E61 on real processes. It came from that fix.

**Cause.** The initial section has the segments' own address there, so it was taken for a segment with no media, and dropped.

**Fix.** Boxes are also handed on after a `moov`.

**Test.** The last case of `test_e28_encrypted_segments_and_byte_ranges_play` in tests/video/test_hls.py, which failed without the fix. Each option had been tested, but not both.

**Cost.** None.
