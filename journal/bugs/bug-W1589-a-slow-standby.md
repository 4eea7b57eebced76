# W1589: on busy cores, a planned hand-over freezes viewers

**Found by** a model as tester. Two of six head-ends that got SIGTERM cost every viewer 0.8 s, on a machine with a load of 40 to 110.

**Cause.** The active head-end stops taking pictures before the standby starts its encoder. So viewers wait for as long as the standby's first keyframe takes. The simulator shows that with a slower wake; the tester's own runs were not traced.

**Fix.** In format 2 the active one first asks the standby to start encoding, and goes on until that has made seven pictures. The standby's keyframe then comes from an encoder that is already running.

**Cost.** A hand-over begins about 0.4 s later. It waits no longer than 1.5 s for the standby's encoder. On real processes that encoded live on three cores, two hand-overs left gaps of 0.16 and 0.17 s between pictures. The tester's load was not repeated.

**Test.** The one named W1589 in `tests/simulation/test_standby.py` was an expected failure, and passes.
