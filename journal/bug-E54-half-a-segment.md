# E54 (open): one half-written fMP4 segment keeps the rest of an HLS film off the air

**Found by** an independent tester, a model, on real processes. Viewers got the first 12 s of 40, over and over. With MPEG-TS segments the film plays on.

**Likely cause.** The short segment's last box swallows the start of the next, and FFmpeg's reader ends. The next connection begins at the film's start.

**Fix.** None was tried. The box would have to be padded to its stated size, or dropped.

**Test.** An expected failure in tests/video/test_fragments.py.
