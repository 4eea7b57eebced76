# E26 (open): a hand-over jumps in some films

**Found by** an independent tester, a model, in a silent MPEG-TS film, and in a Matroska film that states no length. The jump was 6 to 9 s.

**Cause.** The fix of E15 takes a seek to land before its target. In MPEG-TS the first picture that can be decoded is the next keyframe. Without a length there is no place in the loop to seek to.

**Fix.** None was tried. Seeking further back after an overshoot, and measuring the first lap, should do.

**Test.** `test_a_film_that_is_joined_late_shows_what_it_would_have`, an expected failure for MPEG-TS.

**Cost.** None so far.
