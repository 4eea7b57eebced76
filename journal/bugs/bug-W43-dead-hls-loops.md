# W43: a dead HLS source looped its last segments as Live

**Found by** an independent tester, a model, on real processes. The encoder had stopped and its web server had not. The backup never aired.

**Cause.** FFmpeg begins each connection three segments from the end, and nothing remembered what had been played.

**Fix.** video/hls.py fetches the playlists and keeps each one's edge across connections. It joins again only when three new segments are there, or the numbers have begun again, and never once a live playlist has ended.

**Test.** `test_w43_…` in tests/video/test_hls.py.

**Cost.** After an outage the stream returns three segments later. A head-end that starts after the stream has ended has no such memory, and takes the playlist for a film; an ended playlist does not say that it was ever live.
