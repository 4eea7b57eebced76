# E67: a live MP4 from a server that takes one client at a time was refused

**Found by** an independent tester, a model, who tried the fix of E52 on real processes. It came from that fix, and `ffmpeg -listen 1` in a loop shows it.

**Cause.** To get a longer timeout, a connection that worked was closed and made again at once.

**Fix.** It is kept, and only later connections have the longer timeout.

**Test.** The last in tests/video/test_live_fragments.py, which failed without the fix.

**Cost.** With fragments of over 3 s, the stream breaks once after each start of the head-end.
