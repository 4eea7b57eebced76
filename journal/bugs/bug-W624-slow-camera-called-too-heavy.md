# W624: a slow camera of large JPEGs was called too heavy, and lost pictures

**Found by** an independent tester, a model, on real processes.

**Cause.** W427's fix sets the work on a picture against the step in its stamps. For a feed without stamps FFmpeg makes up 25 a second.

**Fix.** In such a feed, a picture that had to be waited for has none queued before it, and adds no debt.

**Test.** `test_w624_…` in tests/sources/test_odd_senders.py.

**Cost.** None.
