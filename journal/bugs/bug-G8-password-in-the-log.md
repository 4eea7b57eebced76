# G8: an HLS address's password reached the log

**Found by** an independent tester, a model, on real processes. `https://user:PASSWORD@host/v.m3u8` crashed the head-end, and the traceback repeated the password four times.

**Cause.** urllib took the password for a port, and said so.

**Fix.** The password is taken out of the address before urllib sees it, and its complaints about an address are not repeated.

**Test.** `test_g8_…` in tests/video/test_hls.py.

**Cost.** None.
