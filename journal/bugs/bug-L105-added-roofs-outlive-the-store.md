# L105: added roofs outlive a store that is lost whole

**Found by** a developer, a model, by reading. Shown in the simulator only.

If every controller's disk is emptied under a running show, the air's command or a keeper gives the orders again, and nothing is lost. If those have restarted too, the leader commits a plan for the founding mesh. An added roof that is still on is then dark, and goes on sending in a turn that the plan does not know, so it could collide.

**Fix.** Two more parties hold the standing orders.

- The head-end has them in its commit. Its status gives their serial, and a leader that is behind commits nothing. The leader's heartbeat shows that, and the head-end then sends the orders.
- A show outlives its command only under a deputy, and [every deputy now keeps them](bug-T224-empty-machine-under-a-deputy.md). A controller's keeper, and a command that joins, take the newest that any deputy has.

So the added roofs stay lit, and drains and guarantees survive too.

**Not chosen.** A lineage in every stamp would only silence the added roofs. Added links also make founders interfere, so a plan for the founding mesh could still collide.

**Limit.** The orders are still lost if the store, the active head-end and every deputy that had read them are all lost or out of reach together.

**Cost.** A few bytes in each heartbeat and status. Controllers with real radios ignore a status that names orders, since a stolen gateway could forge one.

**Tests.** Those named L105 in `tests/simulation/test_removals.py` and `tests/faults/test_deputy_conductor.py`.
