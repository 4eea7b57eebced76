# E2: a feed with only sound was hung up on as ended

**Found by** an outside check, a model.

**Cause.** With no video stream, the reader had nothing to yield.

**Fix.** The first build of 0.3.0 mended it: the sound is heard over the slate, and the log says why.

**Test.** `test_a_feed_with_only_sound_…` in tests/video/test_sources.py.

**Cost.** None.
