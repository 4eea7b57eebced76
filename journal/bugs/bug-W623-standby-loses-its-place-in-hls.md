# W623: HLS that has ended was not treated as the film that it is (and W625)

**Found by** an independent tester, a model, on real processes. A standby stood for good at the end of a lap, or had to read a whole film to catch up, so a hand-over jumped (W623). From a slow server each lap lost its start to the slate (W625).

**Cause.** The fixes of D433 and W423 asked `is_film`, which means that a second reader can be opened. All HLS counted as live.

**Fix.** `has_laps` covers both kinds. A standby seeks in such HLS, unless it has discontinuities, where a stamp names no one place; there it begins again and reads on.

**Test.** `test_w623_…` and `test_w423_w625_…` in tests/sources/test_films_go_on.py. The first counted fetched segments at first, which says nothing, since they are read ahead.

**Cost.** It is decoded 3 s ahead, not 1 s.
