# E17: an RTSP camera behind NAT or a firewall could not be opened

**Found by** an independent tester, a model, from reading the code.

**Cause.** FFmpeg asked for the video over UDP, and never fell back.

**Fix.** It asks for TCP first.

**Test.** `test_e17_…` in tests/video/test_fetching.py reads what a made-up camera is asked for. No real camera was tried.

**Cost.** None.
