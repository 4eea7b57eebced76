# E60: after an HLS encoder's restart, the broadcast was silent for as long as the show had played

**Found by** an independent tester, a model, on real processes: ffmpeg with `append_list`, and the sound in a playlist of its own.

**Cause.** FFmpeg hands out whichever playlist's packet has the lower timestamp. After a step back, the track that took it first is read alone until it has caught up.

**Fix.** After a discontinuity, a live connection ends once one track has been read alone for four segments. The next joins after the step.

**Weighed.** Ending it at every discontinuity would break streams whose timestamps go on, as with most inserted clips.

**Test.** tests/sources/test_hls_steps.py. The live case failed without the fix, and the film's is an expected failure.

**Cost.** In the tester's script the sound was away at one look of 4 s, and the stream was opened again in 2 s.

**Left open at first** for films, whose next connection would begin at their start, and for a step within the first segments of a connection. A container for each track would cure all three, and was not built.

## A container for each track

**Fix.** Sound that has a playlist of its own is read by [a second container](../second-container.md), and the two are merged by the time at which they are played. The rule that ended a live connection is gone.
A real run then showed that fMP4 lost its first segment after the step, since FFmpeg marks it to be dropped as a repeat. Those packets are now kept.

**Test.** tests/sources/test_hls_steps.py: films and live streams, with the step after 2 s and 30 s, and playlists on the disk. It now counts the moments that are played, where it counted the first container's packets.

**Cost.** The sound's first segments are fetched twice.
