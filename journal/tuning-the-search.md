# Tuning the search

These settings are now used for [first plans on lossy links](#first-plans-on-lossy-links). For searches from a running plan they were built and not kept, and `paths/tuned-search.patch` has that.

**Problem.** lantern-bay on real links ran at 2.8 Mbps all night. Long searches for the next slot ended with no overfilled crowd and a colouring that left 20 to 45 senders short, so it looked out of reach.
[An earlier sweep](planning-for-loss.md) had changed one setting at a time and found nothing.

**Method.** I took the leader's own jobs from three nights: lantern-bay in the storm, on fair links and on real links, each one rung below a plan that was not known to exist.
A setting's worth is the rungs that it finds for each second that the simulator charges. Two rounds of random settings, 72 and 54 of nine searches each, were averaged by each value.

| Setting | First plans | From a running plan | Rungs a second, at the old and the new end of its range |
|---|---|---|---|
| Moves for each relay in a sweep | 4 | 24 | 0.09 at 8, 0.16 at 32 |
| The rise of an unheard relay's price | 1 | 5 | 0.10 at 1, 0.16 at 2.5, and no more beyond |
| Its first price, in senders | 4 | 3 | 0.09 at 16, 0.16 at 4, and 0.33 at 2.8 against 0.23 at 4 in the second round |
| The price at which a crowd is stuck | 25 | 15 | 0.11 at 25, 0.13 at 18 |
| Rounds in a stretch | 18 | 9 | 0.10 at 40, 0.13 at 10 |
| The cost of straying from a stretch's best | 1.5 | 0.3 | 0.11 at 1.5, 0.14 at 0.6 |

The other settings moved within the noise, and were set by the best few runs. The old settings found none of 9 such rungs in 50 steps, and the best of the second round 7 or 8 of 9 in 30.
A round costs a walk of the city whatever moves, so few moves wasted most of it. Searches were given a third fewer steps, and take about as long as before.
A colouring that is nearly complete also gets ten times the evictions.

**Windows.** Of 230 single failures in twelve new cities whose quick repair thins the ladder, the windows left 117 thinned with the old settings. With the new ones it was 99 at 6 moves, and 90 at 12, for a tenth more rows.

**What it gains.** Dry, one run each, with searches in windows given a process of their own, so that none waits for a search of the whole city:

| lantern-bay | Worst-served, Mbps | Plans | Planner's CPU, s |
|---|---|---|---|
| Real links | 2.79 to 3.10 | 26 to 31 | 22 to 34 |
| Fair links | 4.83 to 4.85 | 37 to 39 | 19 to 34 |
| Storm | 5.03 to 5.00 | 33 to 37 | 14 to 24 |

The CPU was measured on a machine that was busier the second time. The storm was one of the nights tuned on, and gained nothing: it finds its slot sooner, but loses most in the second after each failure.
Fair links' 13th slot is found about once in eight searches of 40 steps, and a failure soon takes it. Masts and omnis moved by under 0.1 Mbps either way.

The second process did little that a dry run can show. In metropolis-4k a slot mostly came back within 2 to 5 s, but a window that must take in the whole city still changes 1,400 rows, and one search took 11 s.

**First plans were then left with the old settings.** With the new ones, real links start at 3.2 Mbps, where the running search needs some seconds to get there. But the first plan of a small town changed too,
and when 55 of its relays rebooted, the first one to say that it was dark stood for a district of 84 and called the rescue. That guess from one witness is a weakness of `Darkness._is_too_large`, which any plan with such a branch would meet.

## Why it was not kept

Whole simulations of lantern-bay, worst-served Mbps, with every promise kept:

| Build | Real links | Fair links | Storm |
|---|---|---|---|
| Tuned first plans too, before relays reported strain; seeds 1 to 4 | 2.85 ± 0.09, at 36 plans | 4.68 ± 0.10 | 4.61 ± 0.27 |
| The patch, after that; seeds 21 to 23 | 2.69 ± 0.16, at 58 plans | | |

The second row has no run without the patch beside it, so it shows no gain. My guess is that the more frequent repairs for loss take the slot away faster than searches find it.

Two fault tests also failed with it. Both kill the twelve busiest relays of a town: one then saw an outage of 0.44 s, and in the other a relay had only the base layer 2 s later.
In the first, the search that runs beside the repairs took 0.52 s and not 0.3, so its plan reached a later repair. Keeping that plan out of patched repairs left the same outage. So that test seems to pass only because of an early find. I did not trace either further.

Its settings were [tried again](who-pays.md#what-lost) later, and gained only in Lantern Bay.

**Next.** A repair that only answers one leaf's loss should try wider windows, or wait for one search, before it thins the ladder. Then try the patch again, and the lower [price of loss](pricing-an-audience.md).

## First plans on lossy links

The settings were tried a third time, in each place apart, on 24be7714 with the fixes of F1660 to F1662. They are now called *thorough*, and the old ones *quick*.

| lantern-bay-real's festival, worst-served Mbps | Seed 1 | Seed 2 | Seed 3 | Plans a minute |
|---|---|---|---|---|
| 24be7714 | 2.65 | 2.72 | | 40 |
| Thorough from a running plan (`paths/thorough-running-searches.patch`) | 2.72 | 2.65 | | 50 |
| **Thorough in the first plan** | 2.87 | 2.96 | 2.86 | 49 |
| Both | 2.91 | 2.87 | 2.82 | 54 |

My wrong guess was that the running search mattered more, since failures take the slot away. It found the slot four to six times a night, and often lost it again within a second or two.
My reading is that a first plan lasts because the rest of its budget goes to the reserve, but I did not test that.

**The first plans themselves.** Only the rungs are searched thoroughly, and such a step counts as two. lantern-bay-real then gets 3.2 Mbps with six seeds of six, where four of four had 2.8. That takes about 6.5 s of CPU, where it took 3.5 to 5.
In 32 other lossy meshes of up to 4,000 relays, five gained a slot and one lost one. On clean links two seeds found the same 13 slots no sooner, so those plans are as they were.

**What it costs.** The slot comes out of the reserve. In three of the five meshes that gained, the gaps in the base layer's reserve grew four to nine times. The longest outages did not grow in the runs below, but those are few.

| Night, before and after | Worst-served Mbps | Longest outage or starvation, s |
|---|---|---|
| lantern-bay in two new real weathers | 2.74 to 2.78, 2.79 to 2.97 | 1.1 to 1.3, 1.3 to 1.0 |
| lantern-bay-fair, two seeds | 4.70 to **4.59**, 4.56 to 4.58 | 1.5 to 1.4, 1.3 to 1.0 |
| lantern-bay in a new fair weather | 4.61 to **4.41** | 1.3 to 1.2 |
| Four crowded nights of omnis, picked for their first plans | 4.93 to 5.03 in the mean | Shorter by 0.1 in the mean |

So real links gain 0.17 ± 0.04 Mbps, and fair ones lose 0.10 ± 0.06, which three runs cannot tell from luck. lantern-bay-fair's old first plan had 5.2 Mbps only for the first asks, and lost it within 7 s. The new one has 4.8 for all.

With the other changes of that day (bac62439), seeds 1 to 3 give 2.89 Mbps on real links and 4.67 on fair ones.
