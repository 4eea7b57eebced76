# E60 (partly open): after an HLS encoder's restart, the broadcast was silent for as long as the show had played

**Found by** an independent tester, a model, on real processes: ffmpeg with `append_list`, and the sound in a playlist of its own.

**Cause.** FFmpeg hands out whichever playlist's packet has the lower timestamp. After a step back, the track that took it first is read alone until it has caught up.

**Fix.** After a discontinuity, a live connection ends once one track has been read alone for four segments. The next joins after the step.

**Weighed.** Ending it at every discontinuity would break streams whose timestamps go on, as with most inserted clips.

**Test.** tests/video/test_hls_steps.py. The live case failed without the fix, and the film's is an expected failure.

**Cost.** In the tester's script the sound was away at one look of 4 s, and the stream was opened again in 2 s.

**Still open** for films, whose next connection would begin at their start, and for a step within the first segments of a connection. A container for each track would cure all three, and was not built.
