# D2246: a planned hand-over cuts 0.3 s out of an RTMP feed

**Found by** a tester (a model), with `finds/crowds/hand-over-cuts-a-live-feed.py`. **Open.**

About half of all hand-overs lost 9 to 13 of the camera's pictures, for viewers and in the recording.

**Likely cause.** The active head-end reads its source 8 pictures ahead of the air, and a standby airs at once what it reads.

**Not tried.** A standby that keeps a pushed feed as far behind as the active one does.

**Test.** tests/test_open_finds.py, expected to fail.
