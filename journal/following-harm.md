# Plans follow harm, and not drift

All figures are single simulated runs. Runs of old-town's festival differ by about 0.3 Mbps for no reason but chance.

## The problem

[Slow beliefs](standing-loss.md) still left three faults. lantern-bay at 20% in bursts of 50 ms had 0.90 Mbps, against a target of 2.2. lantern-bay-real made 42 plans a minute.
And its worst access point sat on the base layer for 12 s while 99 in 100 had the whole ladder.

With the plan held still and no failures, old-town kept exactly its plan's rate in five real weathers of five, with no layer change. So every plan that the weather caused there was a loss: a listener overhears
other senders, and rarely needs slots for its own link's drift. But lantern-bay-real, held still, fell from 2.8 to 2.03, because a few listeners hear only one sender. A measurement of loss cannot tell the two apart. The listener can.

## The design

A links fact has one more bit, *short*. The controller believes a risen loss at once on the way from a relay that is not short to one that is, and bears it elsewhere in the tree.
That needs no tree to find the culprit, since everybody below it is short at both ends of their links.

Reading the commits that thinned the ladder with no failure showed three more causes:

- A link that loses 3 to 15% in bursts of 100 ms was called down, repaired round, and taken back. A lossy link now has to stay down for 0.4 s. A dead relay is still found at once, by two witnesses.
- Two neighbours behind links of 60 or 90% "lost" a healthy relay, and it was presumed dead. They are no witnesses now.
- A relay that had been paused counted what it had missed as its links' loss, so a link of 4% could be believed unusable. That fits the 12 s: the access point was moved from such a relay to a link of 45%.

| Build | lantern-bay-real: Mbps, worst 5 s, plans | lantern-bay-fair | old-town, sum of nine weathers | old-town 20% in 100 ms: Mbps, changes | One bursty leaf |
|---|---|---|---|---|---|
| Before | 2.52, 0.40, 42 | 4.54, 0.40, 27 | 36.7 | 3.55, 9 | 5.42 |
| The short bit, and the pause | 2.53, 1.25, 45 | 4.65, 0.46, 33 | | 3.88, 3 | |
| Also bearing rises, the wait and the witnesses | 2.62, 1.52, 36 | 4.68, 0.51, 26 | 37.2 | 3.88, 3 | 5.59 |

## Bursts in a deep city

I had thought that the price was too low, so that queues grew without end. A trace along 23 hops showed no long queue anywhere. Each hop made the upper layers about 10 frames older, since a sender idles during its
parent's burst and must then catch up. All layers reached the delay together, at hop 16, and nobody shed, because nobody's own queue was to blame. With the plan held, on a slice of 293 relays with 13 slots each:

| Ladder, slots | 10 | 8 | 7 | 6 |
|---|---|---|---|---|
| Worst-served Mbps | 1.02 | 3.07 | 2.80 | 2.39 |

So the cost of bursts depends on depth, and a price by link that suited lantern-bay would put old-town at about 2.8. The controller now adds a margin to the price while a tenth of the city is short in bad weather.

| lantern-bay, 20% in 50 ms | Mbps | Why |
|---|---|---|
| Steps of 0.4 of the weather, every 5 s | 1.06 | A thinner ladder takes 8 s to show at the far end, so it overshot twice. |
| The same every 16 s | 0.96 | The search spent the first step on a deeper tree. |
| One step of 0.75 | 1.42 | The reports took 7 s more: ordinary facts wait for idle room, and there was none. |
| And *short* goes as an alert | **2.46**, and 1.83 with another seed | What is left are rescues, each for one overdue relay. |

The larger step costs old-town at 20% in 100 ms: 3.56 with 4 changes, where steps of 0.4 gave 3.88 with 3.

## What lost

**Lower layers first once packets are late** (`paths/late-layers-in-order.patch`). It softens the cliff wherever slots are too few: the slice rose from 1.02 to 1.79, and five underpriced plans of old-town from a mean of 3.29 to 3.44.
It could even replace shedding there. But with the controller at work it gained nothing: 1.15 against 1.42 on lantern-bay, and 18.24 against 18.24 over five cases of old-town. Starting at 1.1 s, it cost old-town's bursts 0.5.

**Shedding at a shorter queue when video is older:** 1.18 against 0.96, and no cure.

**A lower price,** with a power of 1 for 2, since overhearing leaves slack. The ladder gained a slot, and held plans fell from a mean of 3.68 to 3.29, with up to ten changes. The slack is real, but not at the worst listener.

**Dropping a late queue of the base layer whole.** A sender with one slot cannot catch up, and rides at the edge of the delay. In a row of six such senders it shortened the starvation at 20% loss from 17 s to 12, and changed
nothing in four other cases. The lack of a slot is the fault, so it was left out.

## Shedding behind a short delay

With `--delay 1`, old-town's clean festival had 4.56 Mbps, where 0.3.0 has 4.94. The limits for shedding shrank with the delay, so each catch-up after a failure stopped a layer for 3 to 12 s.

| Rule | Clean festival at 1 s | Real links at 1 s | 20% in 100 ms at 2.5 s |
|---|---|---|---|
| Limits in proportion to the delay | 4.56 | 2.74 | 3.41 |
| Only if the queue has grown no younger 0.4 s after it became old | 4.99 | 2.50 | 3.13 |
| The same, from when it became long | 4.55 | 2.59 | 3.41 |
| **The usual delay's limits, up to 0.85 of the delay** | 5.19 | 2.78 | unchanged |

## With patches and windows

Those landed afterwards, and moved these figures, in single runs. lantern-bay in bursts of 50 ms fell from 4.18 to 3.69 at 10%, and from 2.46 to 1.80 at 20%. old-town-fair fell from 5.05 to 4.45, and lantern-bay-fair's plans rose from 26 to 53.
lantern-bay-real rose to 2.71. [They were traced later.](listeners-retries.md) A quiet night is within 0.25 Mbps of `plan` in three meshes of five. In leipzig and Ninux one access point loses its top layer once, which costs 0.4.
