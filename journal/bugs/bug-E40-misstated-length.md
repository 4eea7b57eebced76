# E40: a hand-over jumped in a film that misstates its length

**Found by** an independent tester, a model, who tried the fix of E26: two MPEG-TS recordings joined end to end, and a Matroska film whose timestamps begin at 500 s. A developer, a model, then found the same in films that were cut short.

**Cause.** The first states its last part's length, and the second its end. Play from the start goes by the true length, and a join went by the stated one.
A join in an FLV film's first second could also ask for a place before its start, which FLV refuses, and the lap began again.

**Fix.** The length is taken from the packets at the file's end. In a format that may be spliced, video/splices.py samples the timestamps by byte. If they step, the file is read through on the `Timeline`'s own clock, for its length and for a join.

**Tried.** Keeping every seek at or after the start broke MPEG-TS, which finds its first keyframe only from before it. Measuring every film would delay each start by seconds.

**Test.** Ten cases in tests/sources/test_late_starts.py, which all failed without the fix. Of 35 films that ffmpeg wrote, joined at ten ticks each, nine had a wrong join before. With E41's fix none has.

**Cost.** A second opening of each file: a join of those 6 s films takes about 5 ms more. A spliced file is read through before its first picture, and up to the place for a join. Samples can miss a splice whose step is small beside the stretch between two of them; a hand-over then jumps by that step.

**Left open at first** for joined recordings of over ten minutes: see [E53](bug-E53-long-joined-film.md).

## Splices by byte

**Fix.** A spliced file is sampled every 4 s, and three times as closely around each step. Only those stretches are read, on the timeline's clock. That gives a list of bytes and the times at which they are played, from which come the length and any join.
The ten-minute limit is gone. An HLS film on the disk cannot be read by byte, so it is joined through playlists that begin at the right segment.

| Film, in the page cache | Lap before | Lap now | First picture before | Now |
|---|---|---|---|---|
| 2 h in three parts, 2.9 GB | 3,660 s | 7,200 s | 0.04 to 0.1 s | 0.3 to 0.8 s |
| 60 clips, 32 min, 0.8 GB | 35 s | 1,892 s | 0.04 to 0.08 s | 0.6 to 1.1 s |

**Wrong guess.** The bytes a second were first taken from the coarse samples. In the film of 60 clips each pair had a splice between them, so the marks were minutes apart: 5 s to the first picture, and a lap 94 s short.

A real hand-over in a film of 700 s behind an ident of 3 s then jumped by 3 s. The first look, which says whether a file is spliced at all, doubled its distance from the end at each sample, and missed four idents of five.
Each sample is now 15% nearer. A plain film of an hour still starts in under 0.1 s.

**Weighed.** Reading the film through once and caching the marks would find every step. But a standby or a cleared cache would then wait seconds, which was E53.

**Test.** `test_e40_…` and `test_e53_…` in tests/sources/test_late_starts.py. The second now counts the packets that are read.

## Splices that samples miss

**Fix.** The active head-end now [tells the standby its place](bug-W119-hand-over-in-a-backup.md). In a film that may be spliced, and in which no splice was found, that place goes by the timestamps, as a seek does. So the standby finds the same picture without knowing of the splice.

**Test.** `test_e40_…` in tests/sources/test_films_go_on.py, with the samples made to miss.

**Cost.** One more seek in the standby. A lone head-end that restarts is still off by the step, besides the time that it was away.
