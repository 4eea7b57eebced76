# E56: a live HLS playlist whose segments were missing hung the source for good

**Found by** an independent tester, a model, on real processes. `run` neither started nor refused, and in a show the slate stayed though another variant was healthy.

**Cause.** E45's fix passes over a missing segment with no error, so FFmpeg waited for the next. E50's fix needs the opening to fail.

**Fix.** Three missing segments in a row end a live connection. At an opening the track is then left out, as in E50. What belongs to one connection is now one object.

**Tried.** Letting the other variants be joined again at once after any failed opening made one that had stopped fail every later opening. Now that is done only after missing segments.

**Test.** `test_e56_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** A change of variant takes three missed segments and three new ones. Segments that come but hold no video are still waited out in a show.
