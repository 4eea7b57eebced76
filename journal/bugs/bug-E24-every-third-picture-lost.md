# E24: every third picture of a plain source was lost

**Found by** an independent tester, a model, in FLV, Matroska and RTMP with MP3 sound. 57 of 172 pictures were never shown.

**Cause.** The fix of E1 counts time from the first stamp of either track. These formats round stamps to 1 ms, and MP3 begins 25 ms before the picture, which put the stamps on both sides of the edge between two ticks.

**Fix.** A picture whose tick is taken may have the next, if it is within 2 ms of that edge.

**Test.** `test_stamps_that_are_rounded_to_milliseconds_lose_no_picture`.

**Cost.** Such a source shows one picture twice as it starts.
