# A second container

**The problem.** Four bugs had one cause: a PyAV container is one place in its source, with the tracks that it had when it was opened. Slides were stored far from their sound (E62), FFmpeg read one HLS playlist alone after a step (E60),
a late track was invisible (E92), and alpha was judged by the first picture (E82). Each had a patch of its own, and each patch had a limit.

**The choice.** sources/reopening.py opens another container on the same source: from its start, for one HLS playlist, or from a packet that was just read. It tells how from the way in which the first was opened, so no caller has to.

| Option | Why not |
|---|---|
| A container for each track, always | It doubles a fetched film's traffic. A sound that ends early is sought through the whole file, and a picture that is read early is taken for a splice |
| One container, and a queue of packets for each track | A film of one picture and two hours of sound would be read through in Python before it began |
| Reading HLS without FFmpeg, a container for each segment | It would lose SAMPLE-AES and the timestamps of packed sound, and forty mended faults would have to be proved again |
| Cutting MPEG-TS where its tables change, as the UDP door does | The picture waits for a keyframe, and it does nothing for FLV, URLs or files |

None of these was built; they were weighed from the code.

RTMP's stand-in tags stay. They also end FFmpeg's study of a slow camera early (E27), which a second container does not.

**Seeing a new stream.** PyAV hides it from `streams`, `programs` and `demux`. `dumps_format` shows it only with FFmpeg's log switched on for all threads. But `demux` refuses a stream's number that is out of range before it reads anything,
and names it. That is not a promise of PyAV's, so the version is pinned and tests/sources/test_late_tracks.py would show a change.
