# D433: a hand-over jumped in live HLS or a film on the web, and the recording lacked those seconds

**Found by** an independent tester, a model, on real processes. Up to 9.9 s were in no part.

**Cause.** Each head-end played such a source from wherever it had joined.

**Fix.** The active head-end tells its place in these too, [as in a backup film](bug-W119-hand-over-in-a-backup.md). The standby reads on or waits, and in a film it seeks. In the tester's two rolling restarts viewers then saw no jump of a second, and the parts lacked 0.2 and 0.1 s in all.

**Test.** `test_d433_…` in tests/sources/test_films_go_on.py.

**Cost.** A standby that joins live HLS ahead of the other needs up to one segment's length to fall into step. A hand-over before that skips the rest.
