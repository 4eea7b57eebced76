# F2370: an `apply` could make the planner return a broken plan

**Found by** a model, in the simulator, as it tried a stricter audit on new seeds: `swarm --seed 7114 --relays 14 --lossy --backhaul --growth --maintenance`.

**How it showed.** The repair for a larger mesh raised `BrokenPlan`: "relay 'r7' has 0 slots for layer 2, which needs 1". No such plan is ever committed.

**Cause.** When a mesh grows, a sender gives up the slots that now clash, and may be left with none for a layer. The draft keeps a row whose slots it has not moved. `widened` trimmed such a row only if it had itself cut the layer, and not if the draft had done so earlier.

**Fix.** Every row with an empty layer is trimmed to what the draft has it send.

**Cost.** None: only rows that broke the rules change.

**Test.** `test_f2370_...` in tests/simulation/test_found_by_the_swarm.py.
