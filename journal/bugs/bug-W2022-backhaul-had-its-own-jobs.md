# W2022: with any backhaul, a drain or a guarantee was stored and not obeyed

**Found by** models as testers, on real processes.

**How it showed.** A second drain within a minute went on sending for 55 s. A second guarantee that fitted was short for over a minute, and a lossy
link cost another branch its guarantee. One backhaul link to a roof that fed nobody was enough.

**Cause.** A search may take a layer from a relay only once a minute. `jobs.py` exempted repairs from that, and applied it before looking for a plan that
meets the guarantees. `ported_jobs.py`, for meshes with backhaul, had a second copy of the rule with neither exception. It threw the repair away,
and the leader committed the old plan as the answer to the order.

**Fix.** `ported_jobs.py` is gone. A job is found, then vetted and judged once, on the real mesh (`jobs._obey`). Backhaul changes only the finding,
which goes through `planner.backhaul.planning.changed` and `planned`, as the API's plans do. The rule has one statement: a repair, or a plan
that serves the guarantees better, may take any layer.

**Cost.** None was measured. A job on a mesh with backhaul is vetted once where it was vetted twice.

**Tests.** `test_w2022_...` in tests/simulation/test_orders_with_backhaul.py.
