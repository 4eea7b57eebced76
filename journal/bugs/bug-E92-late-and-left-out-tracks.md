# E92: sound that began late in MPEG-TS was never heard, and other tracks were dropped without a word

**Found by** an independent tester, a model, who sent a stream to `listen:tcp` whose table gains its sound after 6 s.

**Cause.** PyAV knows only the streams that it finds as it opens a container. The fixes of E1 were in the RTMP and UDP doors, so TCP, SRT, http, HLS and files still had the fault.

**Fix.** While a source lacks picture or sound, its reader looks after each packet for a new stream. It then goes on in [a second container](../second-container.md) that begins a packet earlier, with the same picture decoder,
so nothing waits for a keyframe. The last 8 MiB of a sender's bytes are kept for that. If the new container lacks the track, the log says so. The log also names each picture, sound and subtitle track that is left out, once.

**Wrong guesses.** The second container first began at the last packet. A picture that began late then lost its keyframe, since FFmpeg had read past it. And FLV cannot be opened at all without its codec's settings, so a muxer writes it a head.

**Test.** tests/sources/test_late_tracks.py: either track late, in a feed, a file, on the web and in HLS, and FLV. Through a running cluster the tester's stream beeped at 6, 9 and 12 s, with its flashes.

**Cost.** A live URL is fetched a second time from then on, which a camera that takes one client refuses.

## A camera that takes one client

**Fix.** If the second connection to a live URL fails, the first hangs up, and the next finds both tracks. That is not done twice in a row, so a track that can never be read does not keep breaking the picture.

**Test.** `test_e92_…` in tests/sources/test_odd_senders.py.

**Cost.** Such a camera's picture breaks until its next keyframe.
