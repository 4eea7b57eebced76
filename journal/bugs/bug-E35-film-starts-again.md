# E35: a film on http began again after one broken connection

**Found by** an independent tester, a model, on real processes. Viewers got 9 s, and then its start.

**Cause.** Each connection began at byte 0.

**Fix.** FFmpeg's `reconnect` goes on from the same byte, where the server takes ranges. It tries for about a second; after a longer outage the film still begins again.

**Test.** `test_e35_…` in tests/video/test_fetching.py.

**Cost.** None.
