# E49: HLS was refused if its segments had no known suffix

**Found by** an independent tester, a model, as a lead.

**Cause.** FFmpeg allows only certain suffixes, so that a playlist cannot make it read local files.

**Fix.** That rule is off. Here Python fetches every segment, and only from the web.

**Test.** `test_e49_…` in tests/video/test_hls.py. The first failed without the fix, and the second shows that no local file is read.

**Cost.** A server that the operator has named can give a segment to any of FFmpeg's readers, as it always could with a plain URL.
