# E25: the sound of a live MPEG-TS feed dropped out

**Found by** an independent tester, a model, who counted 12 to 17 holes in 22 s of tone.

**Cause.** MPEG-TS sends sound in bunches. Since the fix of E1 a live feed waited only for a track that was more than a tick late, so sound that was less late was cut again and again.

**Fix.** It waits whenever any sound has come too late.

**Test.** `test_a_live_feed_waits_for_sound_that_comes_only_a_little_late`.

**Cost.** Such a feed is played about 0.1 s later, after one hole.
