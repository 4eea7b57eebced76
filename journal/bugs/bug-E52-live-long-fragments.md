# E52: a live MP4 over http lost pictures and sound if its fragments lasted 3 s or more

**Found by** an independent tester, a model, who tried E48's fix on real processes. With 4 s fragments 8 pictures of 600 aired, with 3 s 439, and with 2 s 590.

**Cause.** With no stated length it counts as live. Each fragment then came as one burst, most of which the timeline skipped to catch up. The 3 s read timeout also ended the connection between fragments.

**Fix.** A burst waits undecoded, in `interleaving.Backlog`, and is handed on as the timeline runs low. Only as much may wait as the longest fragment so far, and the timeline skips the rest as before.
A stream that shows long fragments at its opening has a timeout of 10 s from its next connection on, since PyAV cannot change one.

**Weighed.** Playing it as HLS is played would let it fall behind for good, as in E2. Letting a burst wait only until the next one comes would skip most of a long fragment that a short one follows.

**Test.** tests/video/test_live_fragments.py. It replaces an expected failure that read a whole fragment without asking whether to wait, which no fix with bounded memory could pass. The tester's script now gets 601 new pictures of 601.

**Cost.** With fragments of over 3 s the first connection still timed out, once, until E79. Such a stream is dialled again 10 s after it goes silent, not 3 s. After a stall it can stay up to 2 s further behind.
Two pictures are lost at the end of the first fragment. A sender to `listen:tcp` is paced too, but is still dropped after 3 s of silence.
