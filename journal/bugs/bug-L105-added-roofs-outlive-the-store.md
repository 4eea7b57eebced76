# L105: added roofs outlive a store that is lost whole

**Open. Found by** a developer, a model, by reading. Shown in the simulator only.

If every controller's disk is emptied under a running show, the air's command or a keeper gives the orders again, and nothing is lost. If those have restarted too, the leader commits a plan for the founding mesh. An added roof that is still on is then dark, and goes on sending in a turn that the plan does not know, so it could collide.

**Not tried.** The head-end could refuse a commit whose mesh does not descend from the one on the air. That would leave the city with no repairs until a new launch, and a head-end that had restarted too could not tell. A whole fix needs the lineage in every stamp.

Until then, launch the city anew after the loss of the whole store.

**Test.** The one named L105 in tests/simulation/test_removals.py is expected to fail.
