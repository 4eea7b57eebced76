# E87: a live feed of a picture every few seconds showed each two pictures late, and its sound had holes

**Found by** the developer of E84's fix, a model, with its tester's script. With a picture every 4 s from stock ffmpeg, 7 s of 20 were silent.

**Cause.** The decoder's three threads hold two pictures back until more come. And ffmpeg holds the sound until the next picture, so it comes in bursts of over the 3 s at which a live feed skips ahead.

**Tried.** With one thread the test passes. That was left out, since a large live picture may then not be decoded in real time, and it does nothing for the sound. That would need a backlog, as a live MP4 has.

**Test.** The last in tests/sources/test_parted_tracks.py is an expected failure. A sender with a constant rate is not affected.

## The fix

**The decoder.** It keeps its packets since the last keyframe. When a second of sound has come with no picture, a decoder with one thread is brought to the same place, two packets for each packet of sound.
Threads return at a keyframe whose group had no pause. Feeds that move are decoded as before.

| Way | Result |
|---|---|
| One thread for all live feeds | 113 pictures a second of noisy 1080p against 246, but 15 of 4K against 38 |
| Pushing the pictures out with empty packets | Right for HEVC, VP8 and MPEG-4. It changed the pictures of VP9, and of H.264 with B-frames |
| FFmpeg's synchronous `avcodec_receive_frame_flags` | PyAV does not call it |

**The sound.** The timeline allows a feed to be further behind by the longest pause between its pictures in the last minute, up to ffmpeg's 10 s. After running dry it waits half a second more, since a real sender
without that still had a hole of 0.1 s at two slides of six. A sender may be silent for 12 s before it counts as gone.

**MPEG-TS.** FFmpeg's demuxer gives a picture when the next has begun, and its parser one later again. If the sender holds its sound too, the timeline waits once for a late slide, and both are then in step.

**Test.** `test_e87_…` in tests/sources/test_parted_tracks.py and test_live_fragments.py.

**What cannot be mended.** Sound that has not been sent cannot be played, so the first pause of each length is heard. And in MPEG-TS whose sound runs on, the end of a picture is not marked. Feeding the demuxer a made-up
delimiter was weighed: it would cut a picture that is only slow in coming, and the parser would give the next picture the delimiter's missing timestamp. journal/ingest.md states both.

**Cost.** When threads return in a stream of open groups, the few pictures that lead the keyframe are lost.

**Still open.** The break at the first pause of each length. The only way round it is to play every feed as late as its longest pause to come, which is not known, and up to 10 s where 3 are promised. `test_e87_nor_…` is an expected failure that bounds the silence by one pause and a second.
