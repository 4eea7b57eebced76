# K10: disasters ended before viewers saw their last fault

**Found by** a model that checked the judges, in [this entry](../checking-the-judges-behind-a-delay.md).

**How it showed.** Swarm runs and disasters ended 3.5 and 4.5 s after their last fault. Viewers saw only 1 and 2 s of that, so an outage of over 3 s could not show.

**Cause.** The playout delay of 2.5 s was added, and the runs were not lengthened.

**Fix.** Each goes on for the delay as well. The swarm did so first, and a second check found that the tests of disasters had not followed.

**Test.** The fix is to the fault tests themselves.

**Cost.** Each run simulates 2.5 s more.
