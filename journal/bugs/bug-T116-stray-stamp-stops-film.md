# T116: one wrong stamp stopped a film

**Found by** an independent tester, a model, on real processes. 

**Cause.** A picture that was 65 s late was taken for a pause of both tracks.

**Fix.** A stamp that its track does not follow is ignored, [as in a feed](bug-W119-feed-out-of-step.md).

**Test.** `test_t116_a_stray_…` in tests/sources/test_stamps.py.

**Cost.** None.
