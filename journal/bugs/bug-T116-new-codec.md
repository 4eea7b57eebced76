# T116: a new codec in MPEG-TS stopped that track

**Found by** an independent tester, a model, on real processes. 

**Cause.** An open container keeps each track's first codec, and PyAV shows nothing of the new table.

**Fix.** When a track that worked gives nothing for 24 packets, a second container looks from there. If it finds another codec it takes over, from the first byte that has it, so the keyframe is not missed. A live URL, which cannot go back, connects again.

**Tried or weighed.** The other track's repeats were first known by their stamps. A second container begins with a part of a packet that has none, so 0.9 s of sound came twice. They now go by byte.

**Test.** `test_t116_a_track_…` in tests/sources/test_dead_pictures.py, for a feed, a file and the web.

**Cost.** A file loses a few pictures at the change. On a real run a live feed lost a second of them, which were late by the time it was found.
