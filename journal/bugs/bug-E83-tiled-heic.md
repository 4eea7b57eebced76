# E83: a tiled HEIC, as phones take, aired as its top left tile

**Found by** an independent tester, a model, on real processes. tests/video/feeds/tiled.heic is its made-up picture.

**Cause.** FFmpeg gives each tile as a track, and PyAV does not say how they are laid out.

**Fix.** It is refused at the start, with the formats that work.

**Test.** `test_e83_…` in tests/video/test_stills.py, which failed without the fix.

**Cost.** Such a picture must be saved again.
