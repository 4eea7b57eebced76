# D2200: after one step of all clocks, a roof with radio and backhaul collides for good

**Found by** a model as tester, on real processes. A step of 3 ms gave about 1,800 overlaps in 30 s. With a leap second, all behind such a roof were dark for good (F2201).

**Cause.** The gateway and the head-end confirmed each other's old time and kept it. Such a roof has no cable, so it restarted on the new time.

**Fix.** Where the mesh has such roofs, the head-end's feed says how far its own wall clock has been stepped. A gateway whose clock has been stepped as far follows it. So a large step of the gateway's clock alone is still ignored. Both it and those roofs first stay silent for 3 s, or the delay if that is longer, until radios that they cannot hear have dropped the old time.

Having such a roof keep the old time was ruled out, since it would lose that at its next reboot.

**Cost.** In such a mesh a step of all clocks darkens everybody for 4 to 5.2 s. A gateway on the air whose clock alone is stepped by under 0.2 s now follows that. The feed's field belongs to format 2, so the bug remains while format 1 is in use.

**Test.** `test_a_gateway_follows_a_step` in `tests/standalone/test_rooftop.py`. Both scripts pass, with no overlap.
