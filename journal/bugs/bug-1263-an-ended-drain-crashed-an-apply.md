# 1263: an `apply` just after an `undrain` crashed the controller

**Seen.** By the checker, in `swarm --backhaul --maintenance --growth`, seed 23: "is drained, yet sends on backhaul".

**Cause.** The old plan is first fitted to the new mesh. It still marked the relay as drained, but what backhaul carries was worked out from the orders, which no longer did.

**Fix.** Whenever a plan comes back from the ports, a relay that either of them drains sends nothing on backhaul.

**Test.** `test_1263_...` in tests/simulation/test_backhaul.py.
