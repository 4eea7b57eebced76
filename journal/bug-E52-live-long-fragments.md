# E52 (open): a live MP4 over http loses pictures and sound if its fragments last 3 s or more

**Found by** an independent tester, a model, who tried E48's fix on real processes. With 4 s fragments 8 pictures of 600 aired, with 3 s 439, and with 2 s 590. It is no regression.

**Cause.** With no stated length it counts as live. Each fragment then comes as one burst, most of which the timeline skips to catch up. The 3 s read timeout also ends the connection between fragments.

**Fix.** None was tried. Playing it as HLS is played would let a stream of short fragments fall behind for good, as in E2. The bursts would have to be paced, and the timeout chosen after the format is known.

**Test.** An expected failure in tests/video/test_fragments.py.
