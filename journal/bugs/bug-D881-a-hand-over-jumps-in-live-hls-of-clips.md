# D881: in live HLS of several clips, a hand-over jumps (open)

**Found by** a tester, a model, on real processes. Viewers went back by 5.8 and 5.6 s, and once ahead by 4.3 s. In that run, on an overloaded machine, 4.4 s were in no part of the recording.

**Cause.** A place in live HLS is its stamp, and stamps begin again at a discontinuity. W681's fix counts from the playlist's start, which two readers of a live one do not share.

**Fix.** None was tried, for lack of time. A place would have to name the segment's sequence number, which FFmpeg's packets do not carry.

**Test.** `test_d881_…` in tests/sources/test_changed_servers.py is expected to fail.
