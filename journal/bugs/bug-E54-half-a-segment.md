# E54: one half-written fMP4 segment kept the rest of an HLS film off the air

**Found by** an independent tester, a model, on real processes. Viewers got the first 12 s of 40, over and over. With MPEG-TS segments the film played on.

**Cause.** FFmpeg reads all segments as one file. The short segment's last box swallowed the start of the next, and the reader ended. The next connection began at the film's start.

**Fix.** video/boxes.py follows the boxes as they are fetched. Media that are missing become zeros, and an index with no media is dropped. That also covers a download that is given up half-way.

**Weighed.** Holding each fragment until it is whole would stall a stream without sound for every download, as in E37.

**Test.** `test_e54_…` in tests/video/test_fragments.py cuts a segment in four places, and failed without the fix. H.264, HEVC, AAC and AC-3 were also cut in ten places each: the last segment always played whole, and the zeros made no noise.

**Cost.** The picture holds, in silence, for the part that is missing. Zeros of PCM or Opus were not tried.
