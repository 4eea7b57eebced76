# F431: a film that only its container calls interlaced stayed combed

**Found by** an independent tester, a model, on real processes. 

**Cause.** Only each picture's own flag was read, which HuffYUV and MJPEG do not set.

**Fix.** The container's field order counts too, except for codecs that mark every picture.

**Test.** `test_f431_…` in tests/sources/test_odd_senders.py.

**Cost.** None.
