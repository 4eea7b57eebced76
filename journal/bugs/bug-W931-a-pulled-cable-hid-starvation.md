# W931: a pulled cable hid half a second of starvation

**Found by** a model that [checked the judges](../checking-the-last-repairs-of-the-judges.md), by planting breaches in the simulator. A roof that lost its cable, and then its only link for 3.1 s, read as starved for 2.76 s.

**Cause.** Both judges let a cable feed for 0.5 s after the epoch that drops it, since no record says when it is pulled. In the simulator that takes 3 frames.

**Fix.** A starvation that begins in that half second is dated from the epoch.

**Test.** tests/simulation/test_judges_of_cables.py.

**Cost.** If the cable really was slow to go, such a starvation reads up to 0.5 s too long. The roof may still send what was made in that time, which was not measured on real processes.
