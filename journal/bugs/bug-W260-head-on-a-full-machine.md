# W260: `HEAD` on a playlist gave 200 where `GET` gave 503

**Found by** an independent tester, a model, who read the code.

**Cause.** `HEAD` was answered before the search for a place among the transcoders.

**Fix.** It looks for a place, and takes none.

**Test.** `test_w260_…` in tests/hls/test_faults.py.

**Cost.** None.
