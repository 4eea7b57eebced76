# F2720: a head-end's watch crashed on the links of an added roof

**Found by** a model, in the swarm: seed 53007 with two head-ends, loss, maintenance, growth and notices. **Fixed.**

**Cause.** After an `apply`, a head-end keeps its beliefs and begins a new watch. The count of a downpour belongs to the beliefs, but was told of a new mesh only by a watch that went on. When several links then failed with no leader, one of them at a new roof, it raised `IndexError`.

**Fix.** `Links.take_mesh` tells it. That costs nothing, and the seed now breaks no promise.

**Test.** `test_f2720_...` in tests/controller/test_large_downpours.py.
