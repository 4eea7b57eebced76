# Q11: a repair left somebody on the base layer whom a second call lifted

**Found by** an independent tester, a model, as a lead. It repeated: in 1,172 repairs of small lossy meshes a second call changed 9 plans, one from 0.4 to 6.0 Mbps.
The controller soon made that call, but `api.repair` and what-if answers stopped at the first. Another tester saw `improve` make it, and so lower the rate of a plan that `repair` had just returned.

**Cause.** What each relay is owed comes from the plan before the repair. A pass that raised the floor, or freed slots as it ended, did not look again at those whom it had passed over.

**Fix.** Another pass while one leaves somebody dark, or on the base layer and asking for more, and fewer than the pass before, within 100 searches for slots.
In 1,992 repairs a second call then changed 6 plans, all in frames of 6 or 10 slots, and no lowest rate.

**Held back at first,** since a simulated fault test failed with it. That was F26, which any small change of plans could bring out.

**Test.** `test_a_second_repair_lifts_nobody_whom_the_first_left_behind` in tests/planner/test_lossy_cities.py, an expected failure until the fix.

**Cost.** A small repair that leaves somebody behind takes a second pass.
