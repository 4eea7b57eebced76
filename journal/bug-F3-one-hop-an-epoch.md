# F3: relays that died one by one relit one hop an epoch

**Found by** an independent tester, a model, on real processes (`air/one-by-one-then-restart.py`): 6.2 s.

**Cause.** Each relay had reported its child's link down before it died, and its slots had gone to others. So each had to be heard, planned for and switched to before the next could be.

**Fix.** The first build of 0.3.0 mended it with [the rescue](rescue.md), which needs no report and no free slot.

**Test.** `test_f3_...` in tests/simulation/test_relighting.py, which fails on 0.2.0.

**Cost.** The whole city has only the base layer while the rescue runs.
