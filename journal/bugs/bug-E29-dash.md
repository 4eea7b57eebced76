# E29: the manual named DASH, which never opened

**Found by** an independent tester, a model, on real processes. The error was "Invalid data".

**Cause.** The FFmpeg in PyAV's wheel has no DASH demuxer. The manual's sentence was written in 0.3.0 without being tried; 0.1.0 and 0.2.0 neither read DASH nor said so.

**Fix.** The manual is corrected, and the refusal names the cause. **DASH is still not read**: that would be a new feature.

**Test.** `test_e29_…` in tests/video/test_hls.py.

**Cost.** None.
