# E47: after its encoder's restart, an HLS master stayed off the air for as long as it had played

**Found by** an independent tester, a model, on real processes.

**Cause.** E39's fix counts a variant that is not played as having grown with the one that is. Its last known end stayed where it was, so a new beginning went unseen, and the wait was for the old stream's last number.

**Fix.** No playlist is waited for longer than three new segments.

**Test.** `test_e47_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** Such a restart is joined after three segments, and not two.
