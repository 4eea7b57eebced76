# W1589: on busy cores, a planned hand-over freezes viewers (open)

**Found by** a model as tester. Two of six head-ends that got SIGTERM cost every viewer 0.8 s, on a machine with a load of 40 to 110.

**Cause.** The active head-end stops taking pictures before the standby starts its encoder. So viewers wait for as long as the standby's first keyframe takes. The simulator shows that with a slower wake; the tester's own runs were not traced.

**Not fixed.** The standby would have to encode beside the active one, and say when it has a keyframe in hand. That changes the hand-over's protocol.

**Test.** The one named W1589 in `tests/simulation/test_standby.py` is an expected failure.
