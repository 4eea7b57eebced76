# Z500: a slow store has no leader

**Found by** CI, where the trial's test failed once with "no plan led round r4, though the trial waited 30 s". Its logs were not kept, so this cause is the best match, and no proof. The test now prints the nodes' last lines.

**Cause.** A swap had 1 s, and needs two syncs in a row. A leader whose swap times out retakes the lead by another swap, which times out too. So while syncs took over half a second, nobody led, and no log said so.
Delaying the controllers' syncs by 0.6 s gave CI's very message, with the video still playing. So did two cores shared with a type checker, where nobody led for 33 s.

**Fix.** `store/patience.py` doubles the deadline, up to 64-fold, whenever the store is found to have moved past a swap that was given up. One quick swap brings it back.

**Test.** `tests/store/test_slow_disks.py`. The trial then passed three times with syncs of 0.6 s, and once with 1.5 s. Syncs of 4 s needed [T742's fix](bug-T742-slow-swaps-are-thrown-away.md).

**Cost.** Just after a slow spell, a leader that is cut off from the store is replaced later. The simulator's store keeps the fixed deadline.

**Wrong guesses.**

- [S4](bug-S4-no-repair-beneath-a-held-rescue.md) has the same symptom. But without its fix, four trials passed with a quarter of every core's time taken.
- A repair that must compile: some 2,900 varied jobs on that mesh compiled nothing after `preload`.
- Four trials at once on four cores failed in other ways, which led to [Z502](bug-Z502-a-relay-waits-for-a-core.md).

**Afterwards.** The trial's test passed 32 times in a row beside other work on the same disk, ten of them on two cores. All the tests of real time also passed once with nine workers on 22 cores,
while another process wrote and synced 400 MB every few seconds.
