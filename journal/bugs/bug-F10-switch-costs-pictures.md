# F10: a switch cost pictures

**Found by** the project's own documents, and its outside checker.

**Cause.** A new path is quicker or slower than the old, and the gap between them was not fetched in time along a long new branch, or under loss.

**Fix.** The first build of 0.3.0 mended it; see [bridging a switch](../bridging-a-switch.md). The outside checker's seed 2459280 was not run again.

**Tests.** tests/simulation/test_moving_a_layer.py, whose branch of 36 hops fails on 0.2.0, and test_switching_under_loss.py.

**Cost.** None that was measured apart from the rest of that build.
