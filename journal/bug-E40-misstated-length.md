# E40 (open): a hand-over jumps in a film that misstates its length

**Found by** an independent tester, a model, who tried the fix of E26: two MPEG-TS recordings joined end to end, and a Matroska film whose timestamps begin at 500 s.

**Cause.** The first states its last part's length, and the second its end. Play from the start goes by the true length, and a join by the stated one.

**Fix.** None was tried. Measuring every film would delay each start, and joined recordings also need a seek that does not go by timestamps.

**Test.** `test_a_film_that_misstates_its_length_shows_what_it_would_have`, an expected failure.
