# K4: a head-end's word that its line is slow turns a breach into "not shown"

**Open, and narrowed. Found by** a checker, a model. The contract has no such clause, and `run` exits 0.

The excuse now covers only relays whose path begins at that gateway. It never gives "kept", and `audit` exits 3.

**Tried.** [paths/no-excuse-for-slow-lines.patch](../paths/no-excuse-for-slow-lines.patch) removes it. Nine records of tests/head_end/test_slow_lines.py then have breaches, and three of their tests forbid any.
They are two faults of the product, [F280](bug-F280-layers-flap-on-a-thin-line.md) and [F281](bug-F281-late-switch-on-a-longer-line.md). Apply the patch once those are fixed.

**Test.** `test_k4_...` in tests/audit/test_excuses.py, of which one case is expected to fail.
