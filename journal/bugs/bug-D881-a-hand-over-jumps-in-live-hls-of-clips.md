# D881: in live HLS of several clips, a hand-over jumped

**Found by** a tester, a model, on real processes. Viewers went back by 5.8 and 5.6 s, and once ahead by 4.3 s. In that run, on an overloaded machine, 4.4 s were in no part of the recording.

**Cause.** A place in live HLS was its stamp, and stamps begin again at a discontinuity. W681's fix counts from the playlist's start, which two readers of a live one do not share.

**Fix.** A place is a segment's sequence number and a stamp (`sources/hls_places.py`). FFmpeg's packets carry no number, but they carry their byte in the joined segments, and all of those bytes pass through our hands.
Each name in the playlist that FFmpeg is given has a label, so a request says which segment it is for. Where two readers' numbers cannot be the same count, the standby goes by stamps, as before.

| Not chosen, and not built | Why |
|---|---|
| The segment that was last asked for | FFmpeg reads several while it opens, and clips of one segment are then confused |
| Counting requests | FFmpeg skips segments that have expired, and asks again for initial sections |
| Summing `EXTINF` | It drifts from what is played, by rounding, missing segments and sound at splices |
| A hash of the picture | It does not say who is ahead, and looped clips repeat |
| `Packet.opaque`, to carry the number through the decoder | Its buffers would be freed on the decoder's threads, which then need Python's lock |

**Test.** tests/sources/test_hls_places.py, with either head-end ahead: clips of one segment and of four, MP4, byte ranges, sound apart, and a server that numbers for each client.
