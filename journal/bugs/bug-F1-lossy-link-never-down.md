# F1: a link first heard with loss was not reported down for minutes

**Found by** an independent tester, a model, on real processes (`air/lossy-link-failure-unreported.py`).

**Cause.** In 0.2.0, a missed packet in the first batch from a neighbour counted all the time since it was last heard, which was for ever, as a silence that loss explains.

**Fix.** The first build of 0.3.0 mended it. The radio now measures each run of missed packets itself, only within one boot of the sender and across at most 64 frames, and a burst excuses no longer a silence than that.

**Test.** `test_f1_...` in tests/simulation/test_relighting.py. Both its seeds fail on 0.2.0, where one neighbour never notices the death. Now both notice within 12 frames.

**Cost.** None that was measured apart from the rest of that build.
