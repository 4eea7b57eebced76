# T224: an empty replacement machine waits for the air's command

**Found by.** A developer, a model. It is what is left of [T100](bug-T100-stopped-command-and-reboots.md).

**How it showed.** Under a deputy such a machine starts no node.

**Cause.** Only a conductor issues the site configurations, and the machine has no `.show` file.

**Fix.** All that a machine must be told follows from the cluster's folder and the store. So each deputy reads the store, and keepers, launchers and front ports follow its *ledger* (`net/ledger.py`).
The deputy that runs the air works it out with the conductor's own `Desk` and `Roofs` (`faults/deputy_conductor.py`). This replaces the keeper's search for a show after a reboot.

If the only relay machine is replaced, no shard remembers the air. Ticks now carry the air's parameters, and head-ends and controllers hand them to the new deputy with their votes.

**Not chosen.** A deputy could hand on what the conductor had told it. One on an empty machine has been told nothing, and none would know of an order that was stored after the conductor's death.

**Not changed.** If most machines are lost together with the air's, no deputy is elected, and the show waits for the air's command.

**Cost.** Up to four more readers of the store, and a line from each keeper, launcher and front port to each deputy. A deputy works out the installation as it starts, which took 0.3 s of CPU for lantern-bay and 1.1 s for metropolis-4k, once each.

**Tests.** Those named T224 in `tests/air/test_who_runs_the_air.py` and `tests/faults/test_deputy_conductor.py`.
