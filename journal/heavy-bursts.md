# Heavy bursts, and changes that were freed by mistake

## The problem

Every sweep had used random loss, and the swarm's runs last ten seconds. So nobody had tried 45 s in which every link loses 10 or 20% in bursts, though the
promises cover that. At 020110b, old-town's access points saw up to 28 changes a minute, and harbor-district's 41. A row of four relays at 20% was dark for 6 s, and one of eight for 19 s.

All figures are single simulated runs unless they say otherwise.

## Every sign of trouble was also a sign of bursts

A relay [frees its layer changes](holding-back-a-layer.md) around trouble. I counted which sign had freed them.

| Sign | Why it misled | Change |
|---|---|---|
| A layer fell silent: 264 times in one run | Loss alone starves an upper layer | Only the base counts, and only after 1 s |
| The first hole after 4 s: 13 times | Beside a second sender, holes are rare | A packet lost on any link keeps the loss standing |
| The leader found a link down | It was back in four frames | A link that loses 8% or more must stay down for 1 s |
| The leader found a change of loss | Its test takes packets as independent, and idle links show one change for seconds | A change within 20 s of another is no news, unless the weather moves threefold or a link crosses 20% |
| Any of the leader's signs | It can come 1.5 s after the event, and freed 4.5 s more, where the limit holds again after 5 | It frees 2.5 s |

| Access points over the limit in 45 s | Before | After |
|---|---|---|
| old-town, 10% in 30 ms | 24 | 0 |
| old-town, 10% in 100 ms | 12 | 0 |
| old-town, 20% in 30 ms | 72 | 2 |
| old-town, 20% in 100 ms | 32 | 2 |
| harbor-district, 10% in 100 ms | 216 | 3 |

In those that I traced, what remained was a break of the base layer after the four changes had been spent. I considered keeping two changes back for the base. That covers only one break a minute, and costs
rate wherever the base never breaks, so it was not built. Frequent bursts also count twice their share now, which is in the second column too. With it, 10% in 30 ms went from 0.98 to 1.60 Mbps.

## Why relays stayed dark

A dark relay gave up any long run of holes, so that old packets would not delay a keyframe. But a keyframe takes 20 frames, and at 20% only about half of them cross a link untouched. Each dark hop threw the
torn ones away. A relay that has lately seen bursts now keeps its holes.

The trace also showed whole rows of senders silent together. A burst near the gateway holds the stamp up, and then every lease below runs out, which stops their repairs too.

| Longest outage in 30 s at 20% in 100 ms, two seeds, s | 4 hops | 8 hops |
|---|---|---|
| Before | 6.2, 9.3 | 18.9, 13.9 |
| A lease 0.4 s longer, alone | 6.3, 5.0 | 14.5, 10.1 |
| Holes are kept, alone | 2.1, 2.3 | 4.0, 3.6 |
| Both (kept) | 1.9, 1.8 | 2.9, 3.7 |

The longer lease delays every repair, so it holds only while the leader knows of bursts and the weather is 8% or worse. Giving it to all loss of 8% took one swarm run from 1.9 to 3.0 s.

## What did not help

| Tried | Result |
|---|---|
| Codes ahead of need for the base, by the bursts' length and not their share | As many breaks of the base: 22 and 18, against 22 and 16 |
| The same estimate for all of a relay's decisions | Old-town at 20% was dark for 94 access-point seconds, against 2 |
| Believing the raw share of bursts at once | 42, 30 and 42 epochs at 3%, where the code before all these changes took 18, 24 and 14 |
| A rate near bursts waits before any fall, not only a halving | A bursty corner took 33 plans for 47 in harbor-district, and 58 for 50 in old-town |

A bursty corner needs about 20 plans just to learn its links, since an idle link shows a burst as one lost packet. So lantern-bay's far corner still misses its aim of 15.

The swarm's seed 8018, with two head-ends, has 18 hops under 15% bursts and a takeover. It had passed, and then had an outage of 3.01 s. Over six draws of the air, its outage averages 2.0 s, against 2.9
without the kept holes and the doubled share. So it had passed by luck. [A takeover had put off its rescue](surviving-takeovers.md), and with that cured it takes 2.67 s.

Stalls add up along a path, and a picture has one second. Deep paths under heavy bursts remain a known breach.

## What the final sweep still showed

At 04ff03f, lantern-bay missed its aim at three of twelve points, and broke the limit at one. The other four cities missed none.

| Loss | Worst-served Mbps | Cause |
|---|---|---|
| 6% | 1.22 | The weather read 4% at first, and the ladder stayed a slot too wide for 5.6 s. One leaf broke three times, and was then held on the base. |
| 16% | 0.59 | Not traced. In earlier runs the deepest leaf spent its changes as the onset ended. |
| 20% | 0.84, and five changes at two access points | Two leaves lost the base, and each called a rescue that took all 900 relays to the base. A third then lost the base with its changes spent. |

Of the two breaks that I followed packet by packet, one lost three requests in a row, and the other lost requests and answers in turn. More base codes ahead of need gave no clear gain on a row of 18 hops. The untried cure is
that a lone leaf beside a lit sender asks for a keyframe, and not for the rescue. That run takes eight minutes, and one bursty leaf in a small mesh did not show the fault, so no test holds it.

The stricter budget has a price. Old-town's leaf behind bursts of 300 ms fell from 4.29 to 1.55 Mbps. The likely cause is that its starved layers no longer free its changes.

## A second attempt at deep paths, which was not kept

A trace showed that a burst of 10 frames stalls a hop for 25 to 60: the request, the answer and the queue all take their time, and the repeats die in the burst that took the packet. So I tried two ways of sending the base again later.

*Fixed ages* resends every base packet at set ages, ahead of video. A *rewind* is done by the radio. Links are symmetric, so when it hears a follower again after over three silent frames, it queues all the base packets that it sent meanwhile.
It is on only while the relay finds bursts heavy, and followers are not forgotten then. *Patience* keeps the base's holes and queue for 1 s in that state, and not 0.75.

Each cell has seeds 1 to 3, for 30 s at 20% in 100 ms: the longest outage in seconds, and then the dark access-point seconds.

| Trial | 8 hops | 20 hops |
|---|---|---|
| Before | 2.87, 3.65, 2.78; 43, 66, 48 | 10.98, 9.71, 10.91; 373, 398, 344 |
| Fixed ages of 10 and 20 frames | 1.82, 1.85, 2.33; 11, 29, 8 | 8.63, 7.30, 6.92; 258, 271, 237 |
| Fixed ages of 6, 12, 18 and 26 | 1.58, 1.79, 2.36; 4, 43, 15 | 3.91, 7.73, 6.89; 234, 266, 249 |
| Rewinds, after three bursts in 2.5 s | 2.12, 2.36, 1.67; 12, 15, 10 | 4.91, 5.51, 4.82; 89, 141, 111 |
| The same, after one burst | | 2.90, 5.51, 4.82; 85, 135, 116 |
| Rewinds, and a base queue that is never shed in bursts | | 4.91, 4.82, 4.76; 64, 107, 82 |
| Rewinds, and patience at all times | | 4.91, 7.43, 3.92; 68, 112, 69 |
| Rewinds, and a lease 0.7 s longer in weather of 8% | | 3.05, 4.79, 3.92; 61, 127, 79 |
| A: rewinds and patience, after three bursts that take 12% of 1.5 s | 1.91, 1.85, 1.73; 12, 13, 13 | 4.91, 4.68, 4.70; 73, 107, 83 |
| B: as A, over a window that grows to 6 s | 1.91, 1.76, 1.73; 10, 16, 11 | 5.90, 4.68, 5.90; 108, 109, 104 |
| C: as B, after five bursts that take 15% | 3.62, 1.88, 1.82; 18, 15, 13 | 5.90, 4.78, 6.35; 123, 113, 119 |

So the delay at depth was the time that each hop takes to react. With plain rewinds, every outage of over 3 s at 20 hops began in the first 1.5 s of the loss. The lease is then still 20 frames, so deep senders fall silent, and no relay has yet learnt of the bursts.

Two more trials had ten seeds of 15 s at 20 hops. Guessing that a relay's only other sender is its follower took the mean of the longest outages from 3.8 to 4.3 s. Forgetting followers as usual took it to 4.6 s.

Rewinds cost rate in a city, and I did not find why they cost so much. These runs of old-town last 30 s, with rewinds and patience after two bursts.

| Worst-served Mbps, three seeds | Without | With |
|---|---|---|
| 20% in 100 ms | 0.69, 0.69, 0.59 | 0.66, 0.63, 0.60 |
| 10% in 100 ms | 1.19, 1.49, 1.13 | 1.00, 0.89, 0.95 |
| 20% in 30 ms | 1.36, 1.02, 0.98 | 0.62, 0.68, 0.80 |

They must therefore start only under heavy bursts, and one relay cannot tell those from light ones soon enough.

| Rule | Fresh seeds of 15 s at 8 hops with an outage of over 3 s | Old-town at 3% in 100 ms, seed 1 |
|---|---|---|
| A, and B | 0 of 10 each | It fires by chance, and the worst-served rate falls from 4.41 to 1.00 Mbps |
| C | 3 of 10 others | Unchanged |

Two more seeds at 3%, and three with one bursty link, kept their rates under every rule. I chose C after seeing seed 1, so its clean result there proves little.

No rule both mended eight hops and left light bursts alone, so none was kept. The next thing to try is for the leader to switch rewinds on, since it sees all the gateways' links at once, and for it to lengthen the lease in the same plan.

Rule B is in bdfa95f, and rule C in c12ca5a.
