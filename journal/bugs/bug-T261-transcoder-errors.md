# T261: one packet could end the transcoder

**Found by** an independent tester, a model, who read the code. No real stream is known to do it.

**Cause.** Only `InvalidDataError` was passed over. Any other error ended the process, with status 0.

**Fix.** Every decoding error is passed over until the next keyframe, and a failure of the whole stream exits 1.

**Test.** `test_t261_…` in tests/hls/test_faults.py, with a planted error.

**Cost.** None.
