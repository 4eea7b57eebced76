# D223: a clock can step if a shard's own machine reboots in a split (open)

**Found by.** A developer, a model, while fixing [D105](bug-D105-a-running-clock-steps.md).

**How it showed.** Only in the model, where a relay's time went back. It needs a shard that `cluster.json` puts apart from its relays, a split in which they play in the losing air, and a reboot of the shard's machine before it has joined the other.

**Cause.** The relays' clocks are kept in the memory of the shard's launcher.

**Fix.** None yet. The relays' keeper could hold a copy, or restart its relays when their shard has lost it.

**Tests.** `test_d223_` in `tests/air/test_who_runs_the_air.py` is its expected failure.
