# E71: six seconds of a proxy's error page began an HLS film again

**Found by** an independent tester, a model, who tried the fix of E64 on real processes. The page had status 200.

**Cause.** It counted as a segment with nothing in it, and so did all the rest.

**Fix.** An answer that begins as HTML or XML counts as missing. The first try missed a byte-order mark and `<?xml`, which the next tester found.

**Test.** The second case of `test_e64_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** A page in JSON or plain text with status 200 still did this, which is E78.
