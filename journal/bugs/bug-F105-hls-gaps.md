# F105: MediaMTX's HLS was refused as a source

**Found by** an independent tester, a model, on real processes. 

**Cause.** Its playlists begin with six `EXT-X-GAP` entries of one name. They were counted as segments in hand and fetched, and each 404 was charged to both tracks.

**Fix.** Gaps before the first segment are dropped. A later one gets a name of its own, and counts as a missing segment without being fetched.

**Test.** `test_f105_…` in tests/sources/test_hls.py.

**Cost.** None.
