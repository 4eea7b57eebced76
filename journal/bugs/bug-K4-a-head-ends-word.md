# K4: a head-end's word that its line is slow turned a breach into "not shown"

**Found by** a checker, a model. The contract has no such clause, and `run` exited 0.

**Cause.** The excuse hid two faults of the product, [F280](bug-F280-layers-flap-on-a-thin-line.md) and [F281](bug-F281-late-switch-on-a-longer-line.md). A first try at removing it left nine records of tests/head_end/test_slow_lines.py with breaches.

**Fix.** Those two are fixed, and the excuse is gone. The report still names each slow line. Whether a line crossed a network served only the excuse, so `lines.jsonl` no longer says.

**Tests.** `test_k4_…` in tests/audit/test_excuses.py, which was a strict expected failure, and in tests/audit/test_beyond_the_air.py.
