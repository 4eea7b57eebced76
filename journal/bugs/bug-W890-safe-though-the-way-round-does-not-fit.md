# W890: `drain` says "safe to switch off" though the way round does not fit (open)

**Found by** a model as tester, on real processes.

**How it showed.** A mast feeds 14 roofs that also form a row, with 24 slots and a base layer of 2. `drain mast` exited 0 and named nobody,
and three roofs stayed dark. An `apply` that removes the mast darkened the same three. With 60 slots nobody went dark.

**Cause.** `Hindrances._stranded` looks only at the graph, and `safe_to_switch_off` only at the row's `drained`.

**Attempt.** `journal/paths/w890-take-back-a-drain.patch` calls a drain safe only if the committed plans serve all who have a path.
Otherwise `drain` names them and takes the order back after 3 s, and `apply` names them and exits 1. Time ran out before any test of it had passed, so it is not applied.
It would still darken them first (the patch calls that W940). A full fix has the leader plan before the order is stored.

**Test.** `tests/web/test_full_frames.py`, expected to fail. Its plans are written by hand.
