# E1013: `EXT-X-DISCONTINUITY-SEQUENCE` was taken for a discontinuity

**Found by** a tester, a model. A standby read a finished film through from its start, and a takeover went back half a minute.

**Cause.** Tags were looked for as text anywhere in the playlist. So were `ENDLIST`, `GAP`, `MAP`, `KEY`, `STREAM-INF` and `EXTINF`, also in comments and titles. `URI=` matched `X-ASSET-URI=`, and a segment's name matched a longer one.

**Fix.** A tag counts at the start of a line and by its whole name. FFmpeg matches by prefix too, so a fetched playlist loses its comments, titles and unheeded tags before FFmpeg sees it. A discontinuity before the first segment parts nothing, and no longer prevents seeking.

A film with true discontinuities went back in the same way. A standby now opens it with playlists that begin at the place, by their stated lengths, as was already done on the disk.

**Test.** tests/sources/test_hls_tags.py, and `test_e1013_…` in test_hls_places.py.
