# F2: 20 of 384 disasters broke the 3 s

**Found by** the project's own simulated disasters.

**Cause.** Each cure waited for reports and tables that a dark district carries slowly.

**Fix.** The first build of 0.3.0 brought [the rescue](../rescue.md). The nine seeds that the bug names, and `mass` 700022 and 700033, were run again: all keep the promises, with outages of 1.03 to 2.4 s.
Eight fresh disasters gave 0.37 to 1.96 s, and 36 fresh runs of the swarm, 24 of them lossy, passed their audits.

**Test.** `test_disasters_that_repairs_alone_were_too_slow_for` in tests/simulation/test_rescue_on_the_air.py. With the rescue switched off, one of its five seeds fails.

**Cost.** The whole city has only the base layer while a rescue runs ([F11](bug-F11-rescue-is-not-local.md)).

**Still open.** The row also takes in 0.2.0's known breaches in deep and crowded cities, which are [F8](bug-F8-deep-and-crowded-cities.md).
