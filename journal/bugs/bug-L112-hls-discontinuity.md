# L112: HLS did not mark a new transcoder

**Found by** an independent tester, a model, who read the code beside RFC 8216.

**Cause.** A new transcoder begins its MPEG-TS counters and its sound afresh, and a new server also skipped numbers. The playlist said nothing of either.

**Fix.** Each transcoder's first segment follows an `EXT-X-DISCONTINUITY`, and the playlist has their sequence number. That number and the segments' own [outlive the server](bug-T101-hls-stall.md).

**Test.** `test_t101_l112_…` and `test_t101_a_stopped_…` in tests/hls/test_faults.py.

**Cost.** None.
