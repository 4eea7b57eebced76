# E64: five seconds of 404 began an HLS film again

**Found by** an independent tester, a model, on real processes. A share that is mounted again does that.

**Cause.** A missing segment is passed over at once, and so were all that were left.

**Fix.** While the film's own address fails too, a missing segment is asked for again, as after any other error.

**Test.** `test_e64_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** A segment is lost for each 10 s that the server is away. If the address itself has expired, a missing segment costs 10 s.
