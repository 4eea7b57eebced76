# F1160: growing the mesh could make an invalid plan, so that the planner failed

**Found by** the swarm, with growth, in seed 39 of at most 20 relays.

**Cause.** A new roof's turn took the only slot of a sender that was cut off at the time. Cutting that layer changed no slot, so the draft kept the row, with a layer and no slot for it. The check before the commit refused the plan.

**Fix.** `widened` shortens such rows itself.

**Test.** `test_f1160_...` in tests/simulation/test_rollouts.py.
