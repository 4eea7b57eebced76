# E34: HLS dropped spliced parts whose track ids differ

**Found by** an independent tester, a model, on real processes. Nothing was logged.

**Cause.** The option that follows tracks went to the HLS demuxer, and not to the MPEG-TS one inside it.

**Fix.** It is passed on.

**Test.** `test_e34_…` in tests/video/test_hls.py.

**Cost.** None.
