# E1: the wrong track, shape or colour

**Found by** an outside check, a model, with made-up files.

**Cause.** The first track was played, the pixels' shape was read once, untagged HD was scaled as BT.601, and a display matrix was read only for its angle.

**Fix.** Tracks are chosen as ffmpeg does, and the shape is read for each picture. Untagged HD is BT.709. The first build of 0.3.0 had mended the mirror.

**Test.** tests/video/test_feeds.py, and `test_every_orientation_…` in test_sources.py.

**Cost.** None.
