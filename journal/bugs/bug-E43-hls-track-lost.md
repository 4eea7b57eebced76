# E43: an HLS track that failed at opening was lost for good

**Found by** an independent tester, a model, on real processes. After the encoder's restart, or one 503, the broadcast was silent, or stayed on its backup.

**Cause.** E39's fix left out any playlist of a master that could not be joined, and nothing looked at it again while the rest played. An encoder that began again during the wait counted as ended.

**Fix.** A variant gets three tries, and one that begins again is joined. If a connection still lacks the picture or a sound, that playlist is watched, and its return ends the connection so that the next is whole.
A variant that would only be a better picture is not worth that break, and waits for the next connection.

**Test.** `test_e43_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** A dead variant delays each connection by 1 s. A track's return costs a live stream three segments, and begins a film again.
