# D39: a restart with an empty disk was answered 200, and the disk was kept

**Found by** an independent tester, a model, who tried the fix of D37 on real processes. It came from that fix, and needs a disk that cannot be emptied and a `kill` straight behind the restart.

**Cause.** The queue let both into one frame. A keeper gets its order only once the action is in force, so the `kill` saw no try going on, and ended the life whose failure would have told.

**Fix.** A `kill` also waits until that restart is in force.

**Test.** `test_d39_…` in tests/testbed/test_orders.py, which failed without the fix.

**Cost.** Such a `kill` comes a frame later.
