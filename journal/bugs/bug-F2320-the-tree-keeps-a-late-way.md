# F2320: the tree kept a way that is slower than the delay

**Found by** a model as developer, on real roofs over IP, after a drain had been taken back.

**How it showed.** The drain had moved a roof onto two links of 1.4 s each. After the undrain it stayed there, and had only the base layer, which the quick link brought
as a spare. In the simulator that lasted for all 80 s watched.

**Cause.** The planner knew nothing of delay. Both ways carried every layer, and of two such ways it keeps the one that it has.

**Fix.** `Conditions` has the run's delay and the links' measured delays. The tree across backhaul grades a way that takes longer than the delay below every other that is up
(`planner/backhaul/view.py`).

**What is left.** The search for slots still does not know of delay. So it may give no slots to a way by radio, where a late way by backhaul seems to cost nothing. The leader then refuses a drain that would depend on that.

**Cost.** None was measured.

**Test.** `test_f2320_...` in tests/simulation/test_orders_with_backhaul.py.
