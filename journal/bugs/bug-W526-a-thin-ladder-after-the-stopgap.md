# W526: a restarted head-end lost the top layer when it learnt the ladder

**Found by** the outside checker, in `swarm --seed 0 --maintenance --lossy` ([W284](bug-W284-the-judges-differ-on-figures.md)).

**Cause.** With no majority, a new head-end runs a rescue on the gateways' word, and encodes whole layers. When the commit came, its pace fell at once from six slots to one. The queue took no picture for 0.76 s.

**Fix.** The encoder follows the commit at once, and the pace changes with the next epoch, which already waits for the queue.

**Test.** tests/simulation/test_ladder_after_a_fallback_rescue.py.
