# D2246: a planned hand-over cut 0.3 s out of an RTMP feed

**Found by** a tester (a model), with `finds/crowds/hand-over-cuts-a-live-feed.py`.

About half of all hand-overs lost 9 to 13 of the camera's pictures, for viewers and in the recording.

**Causes.** The active head-end read its source 8 pictures ahead of the air, and a standby did not. Each also holds up to a second of a live feed, by the luck of its connection, and a live feed had no place that a standby could follow.

**Fix.** A standby reads ahead as the active one does. A live feed's place is a checksum of the last keyframe's bytes and the ticks since, which needs no common timestamps. The standby waits or skips to keep to it, but never skips into its last 0.1 s.

**What failed.** Reading ahead was not enough by itself. Five seams then lacked -2, -3, 10, -8 and 11 pictures, where a negative number is a repeat. With the place they lacked 2, 1, 0, 0 and 1, and in another run 1, 1, 2, 0 and 0.

**What stays.** In format 1, up to two pictures are still lost at a seam. Head-ends that get different encodings of one camera have no common place, and nor does one of 0.5.0.

**Cost.** One checksum for each keyframe.

**Tests.** Those named D2246 in tests/sources/test_new_head_ends.py.

## The last two pictures

**Cause.** The active head-end dropped the pictures that were still in its encoder, and the standby began only once it had heard of that.

**Fix.** In format 2 the active one names a tick 0.1 s ahead. It airs every picture before that, and the standby's keyframe has that tick.
On real roofs with a film as their source, three seams of a recording lacked 1, 1 and 2 pictures before, and none after. The tester's live feed was not run again.

**Cost.** A hand-over takes 0.1 s longer, and the head-ends' word has one more field.

**Test.** `test_d2246_` in tests/head_end/test_copies.py. Four of its five cases failed before.
