# D223: a clock can step if a shard's own machine reboots in a split

**Found by.** A developer, a model, while fixing [D105](bug-D105-a-running-clock-steps.md).

**How it showed.** Only in the model, where a relay's time went back. It needs a shard that `cluster.json` puts apart from its relays, a split in which they play in the losing air, and a reboot of the shard's machine before it has joined the other.

**Cause.** The relays' clocks are kept in the memory of the shard's launcher.

It needs no split if that shard was the only one, and ran under its own deputy.

**Fix.** A relay that has been told the time says so when it dials. A shard that does not know that process tells it to end, and its keeper starts another. So the reboot is now what it is when both share a machine.

**Not chosen.** A copy of the clocks in the relays' keeper would lag by a beat, and miss a relay that had booted meanwhile. Nor can the hub tell that a relay has been in no other air, since that air's deputy may have died in the same reboot.

**Cost.** Those relays restart whenever their shard's command does. Before, they were only paused. A shard's process that is replaced by its launcher costs no restart.

**Tests.** Those named D223 in `tests/air/test_who_runs_the_air.py` and `tests/machines/test_power_cut_relay.py`.
