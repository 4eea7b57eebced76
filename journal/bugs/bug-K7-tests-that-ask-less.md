# K7, K8, K13, Z104: the product misses limits that its tests once had (open)

**Found by** models that checked the judges. Four of 0.3.0's tests are back with their old limits, as expected failures. No fix has been tried.

- K7: in bursts, the silence behind a cut calls no rescue within 30 frames.
- K8: two links that return with 2% loss delay a later failure by 0.4 s.
- K13: two seconds after a mass failure, a relay that kept its path holds only the base layer.
- Z104: an unhurried repair changes more than a median of 10 rows, or 60 at most.

They are in `tests/controller/test_earlier_limits.py`, `tests/simulation/test_rescue_on_the_air.py` and `tests/planner/test_thinned_repairs.py`.

## Not yet restored

- K10: tests that call `benchmarks.disasters.play` end 4.5 s after the last fault. The swarm and the benchmark also wait for the delay.
- K12: `test_bad_leaves_cost_` counts no layer changes of the others.
- K14: loss is planned for once a relay is overdue, not dark, and from a rise to 28%, not 15%.
- Z103: F8's crowded frame has no ceiling, and F5's and F54's ceilings are unchecked.
- Z104: 8b9d1860 flaps only a last link, e902d4f1 kills a viewer server once, and b47e91fe deleted a test. A model that did not write 7de563e1 read its change, and found it as strict as before.
