# F101: the storm and the worst 5 s of bad nights got worse

**Open.** Found by [the project's benchmarks](../returning-districts.md). Lantern-bay's storm fell from 4.75 to 4.49 Mbps, and the worst 5 s of bad nights from 0.39 to 0.15 of the fresh rate.

**Cause, as far as it is known.** Both losses are at relays that have just restarted. They start playing at once, which is too soon for upper layers that are still being mended. Which change made that worse has not been traced, and no fix has been tried.

Lantern-bay-real refuses raises [because it has no airtime for them](../listeners-retries.md).

**Test.** `test_f101_*` in tests/simulation/test_known_costs.py, expected to fail. It shows the restarted relays in a town of 60, and not the fall between versions. The storm itself takes minutes to simulate.

**Traced** in the test's town, with three seeds. For about 3 s after the restart, upper layers become whole only 0.6 to over 1.8 s after they left the encoder, while the district recovers from the failure. Relays with a full buffer hide that.
A restarted relay plays at a lag of 0.7 to 1 s, which may grow only by a tenth. It was short for 3.0 to 4.6 s. Waiting 0.35 s longer among lossy links did not change that.
To play every layer it would have to stay dark for about 2 s, where it now has the base layer within 0.9 s. That trade was not made.

**Why sending fresh packets first would not do.** In a second trace, the district was making good a break of 1.2 s, and a trunk had up to 1,000 packets waiting for its 18 slots.
The stream and its repairs take about 13.3 of those. The rest would need over 3 s for that break, whose pictures are due in 1.3 s. So the restarted relays' layers would be paid for by everybody else's.

**Not tried.** A restarted relay could fetch the last 2 s of the base layer alone, and so play as late as its district's upper layers come, with no wait.

**Tried: one pause to fill the buffer.** It [gained nothing that showed](../strain.md#what-lost) in the storm. In the test's town the restarted relays have only the patch's base layer for 1.3 s, and their upper layers are late from the first, so there is no fall to pause at.

**A bound on the worst 5 s.** A restarted relay must join, wait for a keyframe and let its upper layers arrive, which takes about 0.95 s even on clean links. At a floor of 5.2 Mbps that leaves 4.2, so 4.6 would need an outage of under 0.6 s.

**Partly mended.** A relay now [starts as late as its upper layers need](../who-pays.md#starting-late-enough), up to 1.5 s after its return. The test's town still has a relay that is short for 4.8 s.
