# Several feeders for each relay

On real links the tree's plan is the limit. Each relay is paid for by one parent, over a link that loses at most 20%, so lantern-bay gets under 3 Mbps.
A model said that counting on all that a relay hears would give a fifth more. A prototype for 3d0bffe1 then gave 3.59 Mbps against 2.66, but lost 10% on fair links, 15% on clean ones and up to 57% on masts.

So neither design is better everywhere. [The patch](paths/several-feeders.patch), for 37eee905, is a second attempt, in which the controller chooses and can change to a tree during a show. Its `docs/coding.md` says how it works.
The bar was a gain of 15% on real links, no kind of night that loses over 3%, no more broken promises, and 2,000 relays in real time. The aim was 3.5 Mbps.

## The verdict: the tree stays

| Condition | Found | Met |
|---|---|---|
| Real links gain 15% | 23% over twelve weathers. Codes gave 3.40 Mbps, short of the aim. | Yes |
| No kind of night loses over 3% | Fair and clean links, masts and 58 of 60 rough nights are given a tree. The two rough nights that are given codes were not played. | Not fully shown |
| No more promises break | None broke in the twelve. 167 of 168 coded swarm runs had no breach, and the other breaks promise 4 under a tree too. | Yes |
| 2,000 relays in real time | The worst 5 s ran at 0.60, and in an earlier run at 0.13. | **No** |

Codes also have a much worse worst 5 s and more layer changes, and they would be a second transport of 3,700 lines.

## The figures

Each is the worst-served Mbps of one simulated festival of 60 s on real links. The weathers played no part in tuning, and even numbers are one-way.
The tree included the changes that start a returning relay later and let a few relays wait. The coded runs are from an hour before, without those.

| lantern-bay | 301 | 302 | 303 | 304 | 305 | 306 | 307 | 308 | 309 | 310 | 311 | 312 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Tree | 3.01 | 2.91 | 2.85 | 2.72 | 2.83 | 2.61 | 2.92 | 2.86 | 2.27 | 2.68 | 2.92 | 2.52 |
| Coded | 3.41 | 3.60 | 3.60 | 3.50 | 3.42 | 3.47 | 3.11 | 3.64 | 3.12 | 3.07 | 3.40 | 3.48 |

In single nights the gain is from 6% to 38%.

| Means over those nights | Tree | Coded |
|---|---|---|
| Worst-served Mbps | 2.76 | 3.40 |
| Viewers' mean, Mbps | 1.24 | 1.35 |
| Worst 5 s, Mbps | 1.30 | 0.50 |
| Longest outage, s | 1.13 | 1.00 |
| Longest starvation, s | 1.27 | 1.17 |
| Most layer changes in a minute | 10 | 20 |

Part of the gain is a step. An access point that asks for four layers counts as fully served only when the ladder has 9 slots. The tree stays under that on real links, and the coded plan is over it.

| Other nights, one run each | Tree | Coded | Chosen |
|---|---|---|---|
| lantern-bay, fair links | 4.45 | 3.95* | Tree |
| lantern-bay, clean links | 5.16* | 4.36*, steadiness broken | Tree |
| Rough nights 3 and 6, masts | 4.27, 1.85 | 2.71*, 0.93* | Tree |
| Rough night 1, streets | 5.73 | 5.04* | Tree |
| Rough night 2, omnis | 4.85 | 5.57* | Tree |
| harbor-district, real links, 30 s | 3.17 | 3.46 | Tree, by a hair |
| metropolis-2k, one-way real links, weather 7701 | 3.14 in its first 20 s | 3.89 | Codes |

A star marks the prototype's figure, or that of its day's tree. The other trees are ad918de5's or a little later. metropolis-2k's coded run had real processes, and its figure is void, since promise 4 was not shown.

### Real time

That run had 32 cores of a virtual machine, whose host kept it waiting for 286 core-seconds, and 2,570 in the earlier run. So a quiet host would do better, but probably not well enough.
The eight shards took 6.5 cores, which is 8.1 ms of each 10 ms frame. All processes took 18.2 cores, the launch 76 s, and the record 910 MB. Shards did not yet run at a raised priority.


## The choice

Planning codes takes 12 s for 900 relays, so two cheap tests come first: the mean link must lose 6%, and the median relay must have three links. Fair links lose about 4% and real ones 23% to 30%.
A coded plan is taken if its ladder is worth 15% more than the tree's lowest rate. Both designs deliver about 0.85 to 0.9 of that figure, so the margin is mostly caution.
The ladder suits all but 2% of the relays, and could hide a bottleneck. So the worst relay that wants more must also be planned 80% of the tree's rate. In lantern-bay it is planned 3.1 to 3.5 Mbps, against the tree's 2.8 to 3.2.

Of rough nights 2001 to 2060, 50 fail the cheap tests, and in 8 more the tree is too near the top to be beaten. The other two, 2024 and 2048, get codes.

The change from codes to a tree needed almost nothing in the radio. Whatever a radio has decoded is an ordinary packet, so its child sees holes and asks for them.
The other way, all that is on its way would be lost, and the search takes too long for a repair. It is not built, so one guarantee costs a lossy city its codes for good.

## The design

**The base layer stays on a tree**, with XORs, so darkness, keyframes and the rescue work as before. Trees stay too, so nothing was deleted.
There are no standbys. A radio that has had no base packet for 0.12 s says so, and every sender that hears that passes the base layer on for 0.6 s.

**Payloads say how long they are.** A code needs 20 bytes, and the 16 beside a payload are taken by stamps and notes. The prototype shortened every upper payload for the whole run, which would have cost a tree 4% of its slots.
Now a bit in a payload's prefix marks it as narrow, and the size may change at any picture. Cutting 31 packets into 32 pieces would have kept one size, but leaves the stamp half a byte short.

**The emulator sums no payloads.** The prototype did, in LLVM's vectors. That took a ring of 157 MB in each district, which every snapshot would have had to carry, and 512 bytes more for each packet across a border.
But coefficients alone say what can be decoded, and the emulator already spares itself XORs and tags. So an equation is now a run of blocks, of which the emulator keeps the first, and a radio on a roof all. The same loop eliminates both.
A test runs such radios beside the emulator's, on nothing but each other's bytes, and they must hand their relays the same video. So the figures for real time are of less work than the prototype's.
A frame of 900 relays takes the air 12.7 ms of CPU against the tree's 5.5, on a loaded machine. The prototype took three times the tree's.

**A still picture** would take over 2 s to fill a generation. So each picture ends at least one narrow payload, which bounds that at 1.07 s. That is also why codes need the usual delay.

**The planner** anneals each relay's amount against crowds that all interfere, chooses the carriers by the crowds' prices, and then anneals real slots. It allows for drift and for a tripling of every loss.
A repair mends the carriers, redraws the order of feeders, and moves slots near whoever is short. It goes 70% of the way from each link's standing loss to its latest measurement.

## What each part gains

### Weighing a sender by its dependants

The first four nights of this attempt gave only 3.72, 3.18, 3.55 and 2.66 Mbps, against the tree's 2.85, 2.79, 2.94 and 2.68. For half a minute most of the city lacked layer 4.
After a cut, 300 relays hung on a chain of 30 senders, one of which was brought 6.6 packets a frame where four layers need 7.6. The search counted that as one needy relay among many.
The prototype had tried a margin for trunks on one night, found nothing, and left it off. That was a wrong guess.

A night takes five minutes of CPU, so this was tuned on the planner alone. It was given a night's true losses and failures every 2 s, and each relay's rate was worked out along its feeders. The figures are means over three weathers, and only their order means much.

| A relay's rate counts as less by this power of its dependants | Worst Mbps | Share of time without layer 4 |
|---|---|---|
| 0 | 2.29 | 38% |
| 0.015 | 2.49 | 32% |
| 0.03 | 2.84 | 15% |
| **0.05** | 3.02 | 7% |
| 0.075 | 2.56 | 15% |
| 0.1 | 2.35 | 13% |
| 0.05, with twice the first search | 3.09 | 9% |
| 0.05, with an epoch for a tenth of the shortfall in place of 30% | 2.96 | 4% |
| 0.05, with a relay that asks for little as 0.03 of one in place of 0.3 | 3.16 | 7% |

Beyond 0.05 the leaves are left so little that the ladder thins. The last row is promising, but has not been tried in a whole night.

A first search of half the rounds loses about 1% of the planned rate, and one of a fifth 5%.

### In the prototype

Runs differ by chance by about 0.1 Mbps.

| Part | Without | With | Where |
|---|---|---|---|
| Partial senders and codes, with repairs, as first written | 2.77, 2.62, 2.71, 2.57 | 3.39, 3.20, 1.98, 3.51 | lantern-bay, weathers 101 to 104 |
| The top layer counts as 0.9 s younger | 3.20, 1.98 | 3.62, 3.63 | lantern-bay, 102 and 103. The top layer then often stayed off, by the second failure below. |
| The same by 0.9 s, against 0.2 s | 3.67; layer 4 missing 10% of the time | 3.92; 1.4% | harbor-district, mean of three |
| Plans follow measured loss | 3.81; layer 5 missing 34% | 3.93; 9% | The same |
| Reports every 2 frames, against 3 | 3.81 | 3.91 | The same. An earlier four gave 3.90 and 3.89. |
| Spare packets wait behind the top layer, which is 1.2 s younger | 3.61; layer 4 is 1.5 s late | 3.63; 0.9 s | lantern-bay 102 |
| The base layer on demand | 3.81; longest starvation 1.08 s | 3.81; 1.41 s | harbor-district. No gain was shown, and it was not tried without on rough nights. |
| A relay that returns starts up to 0.45 s later | 3.81 | 3.81 | harbor-district, where that relay was not the worst. It cost 0.4 s of longest outage, and was left out. |
| An epoch only if the shortfall falls by 30% | 72 plans a minute | 15 | harbor-district 101, at the same rate |

The 3.81 that three rows start from is one set of runs, and probably an unlucky one, since most changes to it gained. Partial senders and codes were not tried apart, because the model found that neither gains alone.

## Why the model's repairs fell short

Its planner was run again on lantern-bay, and 20 of the 40 busiest relays' deaths left somebody under half the rate. In all 20 the worst relay was a sender whose earlier feeders brought it nearly nothing.
It still heard 6 to 26 packets a frame, where 9 would do, but from senders that came later in the order. So the flow has to turn round there, or a chain of new senders has to be laid.
No single move of a slot or a level gains anything towards that. The search also kept its best plan by the lowest rate, which stayed at 0, so it returned the plan unchanged.

`reorder` floods the city in the old order, and where the flood sticks it wishes slots on the cheapest neighbour and goes on. These are the prototype's own repairs of 40 such deaths, each in about 0.09 s:

| Repair | Back to 90% | To 75% | Under half | Rows changed, median |
|---|---|---|---|---|
| Without `reorder` | 24 | 26 | 14 | 107 |
| With it | 35 | 40 | 0 | 141 |
| With it, and 1 or 3 as the price of changing a row (2 is used) | 34 or 18 | 40 | 0 | 85 or 45 |

## What failed

- **Nearly equal priorities**, which suited the model. With a ladder one slot too full, all layers ran late together and the whole city lost layer 4: 1.98 Mbps.
- **Resuming a lost layer from packets under 0.6 s old.** A top layer that was always later than that never came back. A report now gives the date from which the layer is wanted.
- **Smaller shares for busy feeders** gained nothing.
- **Masts.** With one link a roof there is nothing to gain, and one rate for everybody loses to a tree that serves what is asked. The prototype also broke promise 4 on one such night, which was never traced. Masts now get a tree.
- **Refusing a row whose feeders are not one's own neighbours.** A relay also reads its neighbours' rows, so a leaf took its only sender for silent.

## What a next attempt should do

1. **Choose codes only up to about 1,000 relays**, so that 2,000 run as a tree. That would meet the fourth condition to the letter. First time lantern-bay's coded `run`, since its districts are nearly as large.
2. **Make the frame cheaper**, or the districts smaller. No profile has been taken. The guesses are each reception's elimination, and `choose_generation`, which weighs every open generation for every neighbour in each slot.
3. **Steady the layers.** Try the last row of the table of weights, and a ladder of nine slots with no thin fifth layer.
4. Play rough nights 2024 and 2048 both ways, and time the change to a tree in a large city.
5. Run the whole test suite, which was never finished with the patch. Its own 23 tests pass, and so did about 1,000 older ones. About 20 failed in an earlier run that was cut short. Five of those were traced and mended, but not run again.
6. Watch a coded `run` with real viewers, and give the outside checker a large coded record. It has judged only cities of six or seven relays. `costs.py` has the prototype's charges for coded repairs, which were not measured again.

These limits would remain:

- The worst-served access point is now a leaf that asks for four or five layers, and is planned just enough. The thin fifth layer is missing for most of a night, and it comes and goes.
- Codes do not return after a tree, and are not chosen if the mesh file leaves the losses out.
- A coded plan only ever gets local repairs. `plan` and `advise` make only trees, so the bound that `plan` proves is a tree's.
- The pages, blame and the excuses for layer changes follow the base layer's tree. Neither judge checks that `parent` is the feeder that brings the most.

## What the tree can learn

- Nine slots are a step, worth much more than 0.4 Mbps to the viewers who ask for four layers.
- A shortfall should weigh by how many depend on the relay. About the square root of their number did best here.
- A thin top layer that only takes what is left makes a ladder that is too full harmless to the rate, but costs many layer changes.

## Running it

```sh
git checkout 37eee905 && git apply several-feeders.patch    # a copy from outside the checkout
pytest tests/coded
lanterncast swarm --coded --lossy
```

There is no switch: `simulate` and `run` choose. A coded night of lantern-bay takes about 270 s of CPU, and its audit 40 s.
