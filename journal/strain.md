# One answer to a bad link: strain

## The problem

A dead link cost almost nothing, since the delay hides its repair. One at 40% cost its listeners 4 to 6 s. After any catch-up, districts held decodable video and showed the base layer.
Four rules each answered a part of that, and fought: the *short* flag, the margin, shedding and the hold on rising layers. [F1220](bugs/bug-F1220-a-bad-link-waited.md) to F1226 have the causes.

*Short* was a symptom that everybody below the culprit shared, so the controller had to find the culprit among hundreds of flags, many of them stale.

## The design

A relay is *strained* when video piles up at its **own** hop: as holes behind a link of over 22%, or in its own queue. So only the culprit's ends speak, they can speak early, and the word lapses by its date.
The controller then believes those links at once, and takes a learnt loss back as soon as it has eased. The margin is gone.

Where slots are too few, video that is late goes lowest layer first, as [an earlier patch](late-layers.md) did. Shedding stays, but only for one layer and for 2 s. The hold applies only after a layer has flickered.

## How it got there

All runs are simulated. *Deep* is access-point seconds below half of the first plan's floor, and p1 is the first percentile of the access points' rates.

The first trials were on old-town's festival, as means of eight real weathers:

| Build | Worst-served Mbps | Worst 5 s | Plans in 30 s |
|---|---|---|---|
| Before | 3.00 | 1.71 | 15 |
| Strain at any holes, and trunks are owed every layer | 3.01 | 1.77 | 24 |
| And late video lowest layer first, with no shedding | 3.05 | 2.00 | 20 |

My wrong guess was that holes are local. After a break they run down the whole district, so 50 of 60 relays were strained at once, their drift was believed, and the ladder thinned by what the hold had cost. Hence the 22%.

The next build answered every strain at once, and was run with no rescue, to be rid of its noise. In two of five real weathers on lantern-bay, a squall brought five plans a second, a trunk and the leader then died, and promise 4 broke. So answers are a second apart.

These are the first 29 s of lantern-bay's festival, as means of four fair weathers and a real one. Each has strain, with answers a second apart.

| What a sender does with too few slots | Worst-served | p1 | Worst 5 s | Deep | Most changes a minute |
|---|---|---|---|---|---|
| Oldest first, and sheds one layer after another | 3.38 | 4.02 | 1.23 | about 1,100 | 17 |
| Lowest layer first, and skips the top layer to a keyframe | 3.85 | 4.06 | 2.11 | about 1,900, most of it one rescue | 15 |
| **Lowest layer first, and sheds one layer** | 3.96 | 4.16 | 2.37 | about 310 | 12 |

With no shedding or skipping at all, four whole fair nights averaged 4.23, against 4.31 before. The top layer then rides at the edge of the delay, takes every spare slot, and is in time for nobody. Skipping has no memory, so a lasting overload makes it flicker.

## Whole nights

Worst-served Mbps of lantern-bay's festival, one run in each weather. Weathers 2 and 4 are one-way. The second column also has [the price by audience](pricing-an-audience.md), and each later one has others' work of that hour.

| Weather | Before | Strain | And bursts are waited out once | And a layer's queue by its own slots | And eager trunks |
|---|---|---|---|---|---|
| Fair 1 | 4.52 | 4.16 | 4.35 | 4.37 | 4.33 |
| Fair 2 | 4.54 | | 4.54 | 4.58 | |
| Fair 3 | 4.01 | 4.16 | 4.23 | 4.37 | 4.37 |
| Fair 4 | 4.15 | | 4.47 | 4.68 | |
| Real 1 | 2.50 | 2.78 | | 2.89 | 2.71 |
| Real 3 | 2.73 | 2.85 | | 2.66 | 2.62 |
| lantern-bay-real | 2.41 | 2.75 | | | |

The third and fourth columns differ by that one change. The last three take the relays' `served` rows on trust, since their air records were lost. On four audited runs that method gave the audit's figures.
The third and fourth columns of fair weathers also had the pause, below, which acts only at restarted relays.

Strain costs plans: 39 to 63 a minute on real links, for 38 to 43, and about 42 on fair ones, for 23 to 31. No cost in CPU showed, on a machine too busy to time.

In the second column one access point lacked its top layer for 27 s, though no sender was strained. Lowest-first puts a whole backlog in the top layer, where 0.3 s of all slots is 1.4 s of that layer. So each layer's queue is now also measured by its own slots.
A listener at 38% also stayed on the base layer for 11 s. It had probably shunned its feeder, and so gave no loss for it; a failing feeder is now always judged.

## What lost

**Eager trunks** (`paths/eager-trunks.patch`). A trunk's holes are mended first, so behind a bad link it has few, and it is its feeder's queue that reports the strain. Letting it speak at its first holes moved it after 1.0 s in place of 2.2.
That gained nothing on fair links, and on real ones made 62 to 70 plans a minute.

**A pause for late layers** (`paths/pause-for-late-layers.patch`), for [F101](bugs/bug-F101-restarted-relays-play-too-soon.md). A relay that plays early froze once and doubled its lag, rather than lose more than its top layer.
The storm had 4.70 and 4.72 Mbps with it. Without, the first seed had 4.65, and the second 4.76 before strain. That is no reason to freeze a picture.

## What is left

On fair links the first plan's floor is itself 4.8 Mbps, so the target needs a wider ladder. About 0.1 Mbps goes to repairs that thin the whole ladder for one leaf, until the search undoes them a second or two later. Most of the rest is the top layer in deep districts, whose senders are priced with no slack.

The margin was there for 20% in bursts on every link of lantern-bay. Without it, three seeds of 30 s kept every promise at a mean of 1.88 Mbps, where 36b83a23 had 2.21. The base-only share fell from 5.2 to 0.09%. Other changes lie between those commits too.

## The rules in 0.5.0

Loss drifts all the time, and a plan that chased it would disturb the whole city. So plans follow harm. A relay is *strained* while video piles up at its own hop, and says so at once and then every second.

| The relay finds | The controllers believe |
|---|---|
| Its feeder's link loses over 22%, and the holes in a layer that it needs add up to 0.2 s | Each link to it that has surely turned unusable. If bursts leave that unsure for a second, a listener with a much better link is moved there. |
| Its own queue is long and a second old, its base layer has queued for a second, or it has stopped a layer | Each risen loss on the way to its children |

They answer at most once a second, and take a learnt loss back within 2 s of measuring that it has eased. Otherwise a standing loss moves when measurements have stayed far from it for some seconds.

When most busy links grow worse together, all links are presumed to have, unless those are in one district and the gateways' links are clean. One that stays clean is believed so again after 4 s. A relay that has been cut off for 3 s has no say in this.

### Downpours

An idle link carries one packet a turn, so its loss takes about 10 s to measure. When many links turn bad at once, a repair would therefore move relays onto links that only seem good.

So if 3% of the links, and at least three, turn unusable or silent within 4 s, and a third of the city is at or beside their listeners, the controllers call the rescue. Every relay sends in it, which brings the base layer and measures every link.
They call it at once if half that many lose over 45%, and otherwise once a relay is dark. If 50 or more links lose that much, that half is enough by itself. The rescue ends a second after the last bad link is found, or after 3 s, or up to 12 s [while word of bad links still pours in](floods-that-starve-the-base.md).
