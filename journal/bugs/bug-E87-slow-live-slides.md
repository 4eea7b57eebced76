# E87 (open): a live feed of a picture every few seconds shows each two pictures late, and its sound has holes

**Found by** the developer of E84's fix, a model, with its tester's script. With a picture every 4 s from stock ffmpeg, 7 s of 20 were silent.

**Cause.** The decoder's three threads hold two pictures back until more come. And ffmpeg holds the sound until the next picture, so it comes in bursts of over the 3 s at which a live feed skips ahead.

**Tried.** With one thread the test passes. That was left out, since a large live picture may then not be decoded in real time, and it does nothing for the sound. That would need a backlog, as a live MP4 has.

**Test.** The last in tests/video/test_parted_tracks.py is an expected failure. A sender with a constant rate is not affected.
