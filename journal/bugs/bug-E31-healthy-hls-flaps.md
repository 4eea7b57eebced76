# E31: a healthy HLS source kept giving way to the backup

**Found by** an independent tester, a model, on real processes. Its encoder started after the run. Viewers were switched 11 times in 65 s.

**Cause.** It was joined at its first segment, with nothing in hand, and the 3 s timeout for a read was shorter than the wait for the next segment.

**Fix.** A live playlist is joined at its second segment. It has stopped only when it has not grown for four segments' time, and a reload that fails or is stale counts as unchanged.

**Test.** `test_e31_…` in tests/video/test_hls.py. The tester's script now sees 0 of 1,351 pictures from elsewhere.

**Cost.** A new stream goes on the air one segment later.
