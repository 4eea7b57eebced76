# W119: a feed's sound stayed out of step for good

**Found by** an independent tester, a model, on real processes. One stamp that was 1.2 s too high did it, and so did sound that was sent 2 s ahead.

**Cause.** The timeline took each for a splice, and gave one track a clock of its own. Nothing ever brought it back.

**Fix.** A decoded piece whose stamp steps away from its track waits for the next. If the track has not followed it, its stamp is ignored (sources/strays.py). And at a real splice both tracks step, so a live track that has been alone on its clock for 1.5 s is put back on the other's, if their stamps are within 2.5 s. That also settles the lead about a camera's RTCP report.

**Tried or weighed.** Judging packets in place of decoded pieces would take reordered pictures at a low rate for strays.

**Test.** `test_w119_…` in tests/sources/test_stamps.py.

**Cost.** The first piece after a real splice waits for one more. When the clocks are joined, the earlier track pauses once.
