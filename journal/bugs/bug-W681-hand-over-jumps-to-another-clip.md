# W681: in HLS of several clips, a hand-over jumped to the wrong one

**Found by** an independent tester, a model, on real processes.

**Cause.** A place in HLS was its stamp, and stamps begin again at a discontinuity. W623's fix allowed for that when seeking, but not when reading on.

**Fix.** In such a playlist that has ended, places are counted from its start.

**Test.** `test_w681_…` in tests/sources/test_films_go_on.py. **Cost.** None.
