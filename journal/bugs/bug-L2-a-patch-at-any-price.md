# L2: a patch for roofs that might be dead took layers from a hundred live ones

**Found by** replaying the repairs of power cuts from `benchmarks.nights`, and counting who heard less under the patch than beneath it: up to 94 of 300 relays, and 124 in lantern-bay's storm.

- If cheap slots left even one relay unlit, every relay of the district and its rim was given a slot at any price.
- A slot's price counted on ways round through relays that had not been heard since they died.

The limit on the price now rises in steps, and stops once each unheard relay has a lit neighbour. Prices count on heard relays only.

**Test.** `test_l2_*` in tests/planner/test_patch.py. Its grid lost 68 relays a layer before, and loses none now. [The figures](../lateness-spreads.md).
