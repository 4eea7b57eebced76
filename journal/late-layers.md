# Late video goes lowest layer first

**This design is not in use.** It was ready only after the release had closed to redesigns, and is kept as `paths/late-layers-for-shedding.patch`. Only [shunning](#a-leaf-that-nobody-helped), and answering harm every 2 s, went in.

All figures are single simulated runs of lantern-bay unless they say otherwise. *20b50* is 20% loss on every link, in bursts of 50 ms.

## The problem

20b50 gave 1.86 Mbps against a target of 2.2, and 10b50 3.55 against 3.7. The worst access point, 36 hops deep, sat on the base layer for 14 s.
The age of every layer at every hop showed why. Each hop added a little, oldest-first kept the four upper layers within 0.3 s of each other, and so they all passed the delay together.
[Shedding](following-harm.md) could not help, since it acted only where one sender's own queue was long.

Sending the lower layer first [had been tried](following-harm.md#what-lost), and judged by whole runs, in which the controller's first three seconds decide more than the radio does.
This time each option ran for 14 s under one held plan, whose ladder is too wide for the loss. Two seeds of the old code gave 1.93 and 1.69.

| Alone | Worst-served Mbps | Mean over access points |
|---|---|---|
| Before | 1.93 | 5.00 |
| 0.12 of the delay between layers, for 0.04 | 1.81 | 5.14 |
| A lone repair waits 0.15 s to share an XOR, while video is queued | 1.96 | 5.17 |
| Four times as many repairs listed for each child | 1.94 | 5.06 |
| **Age stops counting at 0.45 of the delay**, with 0.06 between layers | 2.46 | 5.20 |

| With the last two, and | Worst | Mean | Mean in a squall on fair links |
|---|---|---|---|
| Late at 0.3 | 2.53 | 5.12 | 5.65 |
| A lone repair waits 0.15 s | 2.44 | 5.22 | 5.70 |
| It waits 0.4 s | 2.56 | 5.25 | 5.62 |
| A listener's repair counts as 0.08 younger, for 0.2 | 2.44 | 5.06 | 5.66 |
| As 0.35 younger | 2.60 | 5.21 | 5.67 |
| Listeners prefer a feeder that is nearer a gateway | 2.54 | 5.18 | 5.67 |
| **No shedding** | 2.48 | 5.20 | 5.70 |

The old code had 5.68 in the last column. So the patch deletes shedding, with its eight constants and two fields of every inbox.
It has the wait of 0.15 s, and takes a listener's 0.2 off before judging lateness: 2.61 and 5.26. The longer list shows only in a squall on real links, where the worst had 1.33 with it and 1.21 without.

| With the controller at work | Before | After |
|---|---|---|
| 20b50 | 1.86 | 2.52, and 2.35 with another seed |
| 10b50 | 3.55 | 3.89 |
| The festival on real links | 2.58 | 2.70 |
| On fair links, and in another weather | 4.48, 4.25 | 4.23, 4.42 |
| old-town, 20% in 100 ms | 3.78 | 3.60 |
| old-town's bursty leaf | 5.60 | 5.53 |

The 4.23 had a cut whose repair came after 2 s, where it usually takes 0.7.

## Clean links

There oldest-first is right almost until the deadline, since no hop below will add anything. With `--delay 1`, five seeds of old-town's clean festival averaged 5.15 before, 4.98 if video was late at 0.45, and 5.11 at 0.75.
So a radio that hears no loss calls video late only at 0.85.

## What lost

**No [retries for listeners](listeners-retries.md).** The held plans lost nothing, but old-town-real with `--delay 1` fell from 3.22 to 2.90.

**0.15 of the delay between layers.** It helps restarted relays. In the fair squall the worst fell from 2.78 to 2.63, and the mean access point saw four times the layer changes.

**A layer that fell twice must be timely for 2.5 s before it rises.** At 20b50 that gave 7 changes for 11, but 2.08 Mbps for 2.52. The rate comes first.

## A leaf that nobody helped

In one run on fair links a leaf had 3.83 where the next had 4.44. Its link was surveyed at 15%, and lost 43% in bursts for 14 s. Bursts are reported as at most 20%, so that they make no link unusable, and that is within rounding of 15%.
The leaf had two clean links. Now a link is *shunned* if it reads so and keeps its listener short for 2 s: plans leave it out wherever another usable link will do. That run then gave 4.51.

At first any such link was shunned. On real links that was 22 in a minute, senders' among them, and the run had a rescue. So it applies only to a listener that has a link twice as good.

metropolis-2k's 3.61 on fair links, from real processes, did not come again. The same build gave 4.83 simulated, and 4.38 and 4.50 on real processes. Such a leaf would explain it, but that is a guess.

## Too many plans

The target is 20 a minute, and nothing reached it. Each cell has the plans of a whole festival, launch included, and its worst-served Mbps.

| | Fair | Another fair weather | Real | Another real weather |
|---|---|---|---|---|
| Before | 45, 4.48 | 32, 4.25 | 32, 2.58 | 42, 2.57 |
| Late layers | 41, 4.23 | 39, 4.42 | 34, 2.70 | |
| And harm is answered every 2 s, with shunning | 39, 4.18 | 34, 4.37 | | 54, 2.49 |
| Every 2.5 s and only on the tree, with improvements rationed | 34, 4.68 | | 22, 2.65 | |
| The same with the first shunning | | 30, 4.08 | | 45, 2.52 |
| Every second on the tree, rationed, and *short* waits 4 s for one layer | 37, 3.83 | | 37, 2.65 | |

The ration (`paths/ration-of-epochs.patch`) would delay raises for a gain that is within the runs' scatter, so it stays out. Most plans answer some listener in a squall.

## A deep city with no slack

`test_a_launch_with_58_hops_and_frames_of_20_ms` failed once shedding had gone: an outage of 3.08 s, where it had been 2.92. Five other draws of the air gave 2.50 to 3.00. It passed again after harm was answered every 2 s,
but that only changed the draw. **The cause is not fixed.**

A plan that was made under 40% loss had a lease of 58 frames. Switches then overlapped until the head-end was killed, so no epoch settled, and its successor waited out all 58. With leases of 45 to 49 the outage is 2.5 to 2.75 s.
Having the leader count only the leases since the last settled epoch changed nothing. `Lessor` would also have to forget a lease once the next epoch has started, and say so. Promise 1 rests on that wait, and the rescue's
model would have to be extended first, since a standby may stamp a commit that its predecessor skipped.
