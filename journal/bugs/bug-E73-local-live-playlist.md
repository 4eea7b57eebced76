# E73: a live HLS playlist on the local disk was accepted, and only the slate aired

**Found by** an independent tester, a model, on real processes.

**Cause.** A path counts as a file, and a file that states no length is read to its end first. This one has none.

**Fix.** It is refused at the start, with the way that works. The manual offers live streams only by address, and playing one from a path would be a new kind of source.

**Test.** `test_e73_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** None.
