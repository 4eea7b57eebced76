# E59: an encrypted HLS stream was refused if its master announced the key

**Found by** an independent tester, a model, on real processes. ffmpeg played it.

**Cause.** Every address in a master was taken for a playlist.

**Fix.** video/playlists.py takes only its variants and `EXT-X-MEDIA` lines.

**Test.** `test_e59_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** None.
