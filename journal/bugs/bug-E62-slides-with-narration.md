# E62 (partly open): a slide show with narration aired as the slate

**Found by** an independent tester, a model, on real processes and with no fault. In Matroska or MPEG-TS, slides of 10 s came 80 s late, and then in silence. MP4 was right.

**Cause.** An encoder that looks ahead gives a slide so late that ffmpeg stores it long after its sound, and the decoder holds back several more. The reader allowed for that by the stated rate,
which those formats give as 25 or 30, and so gave up on the picture after 30 s of sound.

**Fix.** It reads up to 600 s of sound in search of the first picture, and after that goes by the longest time between two pictures.

**Wrong guess.** The decoder alone was blamed at first, and the first test began at tick 15, where a seek hid the bug.

**Weighed.** Always reading 600 s ahead would stall every film whose picture ends before its sound.

**Test.** tests/video/test_slides.py. Its three cases from the start failed without the fix.

**Cost.** Up to 600 s of sound in memory, as for MP4. It is decoded before the first picture.

**Still open.** A late start seeks to the slide, and so past its sound. Slides that are stored over 600 s late still come late. A reader for each track would cure both, and was not built.
