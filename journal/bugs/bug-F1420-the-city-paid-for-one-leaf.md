# F1420: the whole city paid for one leaf

**Found by** replaying the repairs that thinned the ladder in simulated nights. Most of them did it for one or two relays, and some for a single slot of the base layer.

**Cause.** A repair took the max-min order literally at every instant, though the worst-served rate is an average over time. It also thinned the ladder before it took any standby's slot.

**Fix.** On lossy links [a few relays may wait](../who-pays.md) for their upper layers. A standby gives way first where a slot or two will do.

**Tests.** `test_f1420_*` in tests/planner, and tests/controller/test_patience.py.
