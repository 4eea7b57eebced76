# E62: a slide show with narration aired as the slate

**Found by** an independent tester, a model, on real processes and with no fault. In Matroska or MPEG-TS, slides of 10 s came 80 s late, and then in silence. MP4 was right.

**Cause.** An encoder that looks ahead gives a slide so late that ffmpeg stores it long after its sound, and the decoder holds back several more. The reader allowed for that by the stated rate,
which those formats give as 25 or 30, and so gave up on the picture after 30 s of sound.

**Fix.** It reads up to 600 s of sound in search of the first picture, and after that goes by the longest time between two pictures.

**Wrong guess.** The decoder alone was blamed at first, and the first test began at tick 15, where a seek hid the bug.

**Weighed.** Always reading 600 s ahead would stall every film whose picture ends before its sound.

**Test.** tests/sources/test_slides.py. Its three cases from the start failed without the fix.

**Cost.** Up to 600 s of sound in memory, as for MP4. It is decoded before the first picture.

**Left open at first**. A late start seeks to the slide, and so past its sound. Slides that are stored over 600 s late still come late. A reader for each track would cure both, and was not built.

## A reader for the pictures

**Fix.** When a file's sound has run 2 s without a picture, [a second container](../second-container.md) fetches the next ones (sources/scouting.py). They wait, decoded, until the sound reaches them. A film on the web does so only past the 600 s.
A late start that finds no sound beside its keyframe seeks by the sound, and takes all pictures from the second container. A keyframe is looked for up to 960 pictures back, where it was 32 s, and in MPEG-TS from the first byte:
its first keyframe's time of decoding was 20 s before the file's start.

**Test.** tests/sources/test_slides.py: late starts in three formats, and slides of 90 s that are stored 900 s late.

**Cost.** None for a film whose tracks are in step. Sound is sought only in a file's first GiB, since Matroska has no index of it.
