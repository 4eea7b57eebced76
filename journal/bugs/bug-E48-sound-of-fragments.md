# E48: HLS with fMP4 segments had holes in its sound

**Found by** an independent tester, a model, on real processes and with no fault: 1.3 s of silence in every 4 s segment.

**Cause.** A fragment holds all its pictures and then all its sound, and FFmpeg gives them so when it cannot seek. The timeline waits only 1.5 s for sound, since decoded pictures are large.

**Fix.** video/interleaving.py holds the pictures back before they are decoded, until their sound has come. A thread reads ahead, or each segment's download would stall the picture, as in E37.

**Weighed.** Waiting longer in the timeline would take 40 MB for each second at 720p. Doing this to MPEG-TS too would stall a live stream whenever its sound paused.

**Test.** tests/video/test_fragments.py. Its three cases of films fail without the fix.

**Cost.** Up to 1,500 packets and one fragment in memory. If the sound of a live fMP4 stream stops altogether, the picture waits once until 15 s of it have come.
