# E68: a playlist on the local disk could crash its reader

**Found by** an independent tester, a model, as a lead from the fix of E58. It crashed in 2 of 5 tries in one process, and in none of about 20 real runs.

**Cause.** It was read ahead too, and a file's container is closed before its reader.

**Fix.** Only feeds are read ahead.

**Test.** `test_e68_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** None.
