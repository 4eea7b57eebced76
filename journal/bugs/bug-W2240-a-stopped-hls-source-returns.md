# W2240: a restarted head-end aired a stopped live HLS source again

**Found by** a tester (a model), with `finds/crowds/ended-hls-loops-after-restart.py`.

A restarted standby took the air from the backup, and looped the playlist's last 12 s.

**Cause.** Only the process remembered that a playlist was live, and that it had stopped. An ended playlist looks like a film.

**Fix.** The head-ends hand both on as they do W2241's frozen sources: the active one tells the other, and each remembers them through a restart for five minutes. A source is named by a checksum of its address, so a film that takes its position is played. A playlist that was live is never played as a film. One that had stopped is not played until it has three new segments or has begun again. A connection that was opened before the news came is dropped.

**Cost.** If the stream comes back while a lone head-end is away, it airs three segments later. To replay an ended stream from the same address, all head-ends must be off for five minutes. A head-end with a live HLS source writes a few bytes to its disk every 10 s. One of 0.5.0 tells nothing, so the first that is upgraded can still be misled.

**Tests.** Those named W2240 in tests/sources/test_new_head_ends.py.
