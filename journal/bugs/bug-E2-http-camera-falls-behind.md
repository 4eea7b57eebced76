# E2: a live http source fell behind for good

**Found by** an independent tester, a model, on real processes: 10 s behind after a minute of MJPEG, and 21 s after a pause.

**Cause.** Every http source was taken for a file that can wait, and MJPEG's made-up 25 pictures a second were believed.

**Fix.** Only HLS, DASH and a URL of known length wait. Any other feed skips what has piled up, and one with no timestamps goes by its arrival. MJPEG viewers then stayed 1.3 s behind.

**Test.** The first three tests of tests/video/test_fetching.py.

**Cost.** A file that a server sends faster than real time, without its length, is skipped through.
