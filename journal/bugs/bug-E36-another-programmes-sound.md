# E36: a picture was played with another programme's sound

**Found by** an independent tester, a model, on real processes. The source was an MPEG-TS multiplex with a radio channel in it.

**Cause.** The sound with most channels was taken, from any programme.

**Fix.** It is chosen within the picture's programme.

**Test.** `test_e36_…` in tests/video/test_fetching.py.

**Cost.** None.
