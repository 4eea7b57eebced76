# E44: HLS with Digest authentication never came back after six errors

**Found by** an independent tester, a model, on real processes.

**Cause.** urllib's handler counts its tries, and forgets them only after a success. One handler served the source's whole life.

**Fix.** Each request has its own handlers, and shares only the roots, cookies and passwords.

**Test.** `test_e44_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** None measured.
