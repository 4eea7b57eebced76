# Floods that starve the base layer, and districts too deep for a table

**Problem.** Two runs still broke promise 4 with nothing warning of it: [the heaviest downpour](bugs/bug-F1408-the-heaviest-downpour.md) and [a deep, lossy strip](bugs/bug-F1407-a-deep-lossy-strip-starves.md).
All figures here are simulated. A *break* is a run's longest outage or starvation.

## The downpour

In `downpour` 9400008 the rescue began in time, but the newest base packet at the median relay grew from 0.8 to 1.7 s old while it ran. A rescue has twice the slots that the base layer needs, so it should have caught up.

**My first guess was wrong.** The gateway had a neighbour behind a link that lost 53%, and repairs go before new video. I took it that one bad listener held up the city, and built three cures for that.
Only then did I count what the slots carried. Of the gateway's 207 packets in one second, 148 had no video at all. Three hops on, 199 had none.

They were pieces of tables. A few relays behind bad links had missed a table, and the head-end answers a ward once in each lease, with pieces that go everywhere.
At 20% loss a radio sends each piece four times, and a flood never waits for video. So about 20 pieces in half a second took 80 of a sender's 100 slots, in the whole city.

Two more faults lay behind that one. The rescue ended after its 3 s, when the leader knew of only 948 of the 2,550 spoilt links, so the next plan leaned on the others.
And it knew so little because facts were seconds old when they came. A radio took only 64 of a rank, so later words waited behind earlier ones and did not replace them.

Each row is one run of that seed. Those from the sixth on went on for 4 s longer, except the last, so as to see the rescue end.

| Change | Break, s | The base layer's age 2.5 s into the rescue, s |
|---|---|---|
| None | 5.35 | 1.6 |
| Wrong guess: repairs take only the slots beyond the base layer's own | 3.62 | 1.2 |
| Wrong guess: repairs over a link that loses over 30% go after new video | 5.39 | 1.3 |
| That, and in a rescue no repair goes before new video | 4.32 | 1.4 |
| The second wrong guess, with room for 16 facts of a rank, or for 256 | 5.16, 4.20 | 0.6, 0.9 |
| No copies in a rescue, answers that back off, and a rescue that outlasts the news | 2.86 | 0.26 |
| That, with the first wrong guess, or the second | 1.10, 3.09 | 0.26 |
| That, with room for 256 facts of a rank | 1.10 | 0.26 |
| The same, but copies stop only while four frames of the base layer wait, in any epoch | 1.22 | 0.26 |
| The same, without the backing off | 1.22 | 0.50 |
| **Copies stop while one frame of it waits; room for 256; a rescue that outlasts the news** | **1.24** | 0.26 |

The rule that was kept is not about the rescue, because the same happens after it: a plan comes every 0.3 s, and most of its senders have one or two slots.
The copies were only ever a precaution, since a neighbour that lacks a piece says so in every frame. Backing off gained nothing beside that rule, and was dropped.

With the larger room 50 facts a frame reach the gateway in place of 20, and the 9,000 that wait are gone in 5 s, where 7,000 were left. Less room made them staler still.

**Cost.** A radio's room for facts is 1,024 in place of 256. This rescue lasts 5.5 s in place of 4, and it may last 12 s.

## The strip

The first strip was not kept, and 44 runs of new ones with a festival's faults or a few dead trunks broke nothing: standbys covered the loss, or relays overheard other senders.
It took an aimed blow. In a ring of 330 relays that is cut open, with real links' losses, the leader dies together with the fewest senders that lie at one depth near the gateway. Odd seeds plan with no reserve.

The repair is committed after 0.55 to 0.65 s. Only a listener's turns lead into the dark, so the table is late for the switch, and every sender there falls silent.
The light then crosses at about 2.6 frames a hop, which is 1.3 s. The rescue came at its last moment, and was by then no quicker, since it too has to wake each sender.
Called early, it needs only a stamp, and finds the district still holding its leases. So it is now called at once for a dark district that a table could not cross in time, which is about 33 hops with the standard radio.

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | Mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Break before, s | 0.70 | 2.48 | 1.04 | 2.33 | 0.82 | 1.83 | 0.85 | **3.29** | 2.87 | 1.96 | 1.55 | 0.82 | 1.71 |
| With this and the three changes above | 0.71 | 1.63 | 0.88 | 1.12 | 0.82 | 0.90 | 0.89 | 1.63 | 1.93 | 0.71 | 1.43 | 1.03 | 1.14 |

**Cost.** Such a rescue can be needless. In a line of 70 hops whose turns come every few frames, the repair alone took 0.79 s, and the rescue now takes 0.81 s and the upper layers.

## What it costs on rough nights

Twelve nights of 400 relays, seeds 7101 to 7112, were each simulated before and after all four changes (`lanterncast compare --nights rough --relays 400`). None called a rescue or broke a promise.

| | Before | After |
|---|---|---|
| Worst-served Mbps | 5.07 | 5.07, a paired difference of 0.00 with a standard error of 0.04 |
| Base-only share, % | 0.50 | 0.58 |
| Longest starvation, the nights' mean, s | 1.12 | 1.08 |
| Plans a minute | 54 | 53 |

The base-only share rose by one night, 7110, which went from 0.9 to 2.2% and from 2.79 to 2.46 Mbps. It was not traced. Night 7101 gained nearly as much.

## On new seeds

These ran at a15b24f5, through the functions that `benchmarks.disasters` and `lanterncast swarm` use. The swarm had up to 60 relays.

| Runs | From seed | How many | Broken | Longest break, s |
|---|---|---|---|---|
| Disasters, five kinds | 9520000 | 20 | 0 | 1.88 |
| The same with `--radios` | 9521000 | 20 | 1 | 3.03 |
| Swarm | 9522000 | 48 | 0 | 1.59 |
| `--lossy` | 9523000 | 48 | 0 | 2.94 |
| `--head-ends 2` | 9524000 | 45 | 3 | 5.19 |

At bac62439, 30 more disasters from seed 9510000 and 8 with `--radios` from 9511000 all kept the promises.

The broken disaster is `blip` 9521002, a reboot of a ring of 47 hops, of which `plan` warns. It was not traced, and is held with [F8](bugs/bug-F8-deep-and-crowded-cities.md).
Swarm seeds 9524024, 9524030 and 9524044 have three to six takeovers in a few seconds, each with a break in the record's pictures, as in [Y6](bugs/bug-Y6-takeovers-with-no-cure.md).
