# E26: a hand-over jumped in some films

**Found by** an independent tester, a model, in a silent MPEG-TS film, and in a Matroska film that states no length. The jump was 6 to 9 s.

**Cause.** The fix of E15 took a seek to land before its target. In a file with no index it lands on any packet, and pictures begin at the next keyframe.
Without a length there was no place in the loop to seek to, and a bare H.264 stream has no timestamps to seek by.

**Fix.** video/seeking.py. A seek goes further back until a keyframe comes in time. A length that is not stated is measured by reading the packets, and a bare stream's are counted.

**Test.** tests/video/test_late_starts.py; 5 of its 9 cases of films failed without the fix. Twenty films that ffmpeg wrote in other containers and codecs were then joined at eleven ticks each.
All but one join showed the picture of a head-end that had played from the start, to within 3 levels of grey (0.12 s), and that one to within 4.

**Cost.** A film that states no length is read through once before its first picture. A keyframe is looked for up to 32 s back; past that, the next one is shown early.
