# E38: one failed fetch dropped an HLS segment

**Found by** an independent tester, a model, who tried the fix of E28 on real processes. After a second of 503 a film had run through all its segments, and began again.

**Cause.** Any error passed the segment over.

**Fix.** Only 404 and 410 do. After any other, the fetch goes on from the same byte, up to 40 times.

**Test.** `test_e38_…` in tests/video/test_hls.py.

**Cost.** A server that fails at once is given up after 10 s, and one that never answers after about two minutes. The backup airs meanwhile.
