# E84: a live feed whose tracks came 3 s apart was slate and silence for good, while it counted as up

**Found by** an independent tester, a model, on real processes: sound that was held up once for 4 s, a fast sound clock, and stock ffmpeg sending a picture every 1.5 s. A stall of 2.5 s left the sound 2 s late.

**Cause.** There were two. When one track led by 3 s the timeline skipped ahead, which made the other late, and waiting for that one brought on the next skip.
And sound that had come too late was put off for good, so it led once it had caught up.

**Fix.** After such a skip, a track that is over 1.5 s behind the other is not waited for until they are together again. Sound that was put off goes back to its stamps as it catches up.

**Test.** `test_e84_…` in tests/video/test_parted_tracks.py, of which 11 cases failed without the fix.

**Weighed.** Never waiting for a track that is 1.5 s behind is simpler, but would put feeds out of step that play well today.

**Cost.** Tracks that stay 2.5 to 3 s apart can play out of step, where some were in step after a pause. What is left for slow slides is E87.
