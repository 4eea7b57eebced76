# F1406: a weak link turned hopeless, and the plan stayed on it

**Found by** rough night 3012 on a trial build, in which a relay starved for 3.65 s as a jam ended. That run was not replayed. The test's small city shows the same, for 4.06 and 3.4 s.

**Cause.** The relay's usable path was still believed weak, since an idle direction takes many seconds to measure. So the plan fed it over another weak link, which had meanwhile grown far worse.
A strain made the controllers believe only a loss that had passed 20%, and a relay that only weak links seem to reach is not patched.

**Fix.** A strained relay's link in the tree is also believed at once when it has surely passed 60%. The two runs then starve for 0.48 and 1.05 s.

**Test.** `test_f1406_...` in tests/simulation/test_one_way_links.py.
