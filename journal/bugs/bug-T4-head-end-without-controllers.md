# T4: a head-end that reached no controller got no repair

**Found by** an outside check, a model, on real processes.

**Cause.** Commits and statuses went only on the head-end's own cables to the controllers, though the gateways reached both.

**Fix.** They [take any path that works](bug-T3-leader-deaf-to-a-gateway.md), here through a gateway.

**Test.** The two `test_t4_…` in tests/testbed/test_routes.py.

**Cost.** None beyond T3's. The page names a cable only once its connection has timed out, which takes a few seconds.
