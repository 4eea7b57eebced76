# K1720: the page called everybody dark as the controllers returned

**Found by** a model as checker, on ten roofs over IP. No viewer had lost a picture. The page was also ready 12 s before the first video, and charged the launch as a failure.

**Cause.** A controller that had just started or woken said that no gateway was fed, and the page took any such sign for darkness. A launch was given 10 s from `setup`.

**Fix.** A controller gives no survey until it has heard a gateway or listened for 3 s. A sign must outlast the delay, or [a relay must bear it out](../measured-darkness.md). A launch counts from the first epoch on the air.

**Test.** Those named K1720 in `tests/standalone/test_tallies.py`.

**Left.** While no controller answers, the page says so, and its count of the dark is the last that it knew.
