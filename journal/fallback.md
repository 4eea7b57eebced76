# Falling back by one rule

The rescue replaced this in 0.3.0 (rescue.md).

## The problem

Release 0.1.0 had a city-wide lifeboat (lifeboat.md) with seven triggers and four conditions for leaving it. Each had been added
for a seed. One reboot in a rolling restart dropped 198 relays of 200, and promise 4 still broke. The triggers all guessed at one
thing, namely whether somebody is dark and will stay so, and the relays could simply be asked.

Relays now say in every page of link reports whether they have video. The rule is in the-size-of-the-trouble.md.

The count is of numbers in upper-case constants at the top of a module, for the beliefs, policy, fallback, jobs and leadership. Release 0.1.0 had
49 in 1,049 lines (beliefs, controller, darkness, distress, jobs, leadership and policy, not counting the rota). Today there are 21, in about as many
lines, which now also hold the loss rates and the estimate of recovery. Ways into a fallback went from 7 to 4, and conditions for leaving it from 6 to 2.

## When to give up on repairs

All runs are `benchmarks/disasters.py mass` in the eight cities of 300 relays among seeds 20000 to 20034. Longest outage, s:

| Rule for a stranded relay | The eight runs | Worst |
|---|---|---|
| Wait 1.4 s less a lease | 1.55, 1.78, 1.52, 1.10, 1.04, 2.89, 1.68, 2.58 | 2.89 |
| Wait 0.65 s less a lease | 1.55, 1.63, 0.90, 1.10, 0.08, 2.26, 1.68, 2.58 | 2.58 |
| At once, if over 20 are stranded | 1.55, 1.20, 0.98, 1.10, 0.08, 1.66, 1.63, 1.56 | 1.66 |
| At once, if more than one relay has failed | 1.63, 1.29, 0.98, 1.10, 0.08, 1.66, 1.63, 1.54 | 1.66 |

"At once" won, and I had expected it to cost quality. Mostly it did not, because a blind repair wastes the same seconds. But the third
rule would also fire for one trunk relay with no standby, which a repair mends with a few rows. The fourth needs no constant, and I
wanted to keep it, but in lantern-bay's listeners-reboot it fell back for six relays and took the worst-served rate from 4.27 to 2.80
Mbps. Asking that some stranded relay have no lit neighbour gave 3.08. So both conditions are asked, and the 20 is back. It counts unproven relays, not stranded ones: a town that
reboots without a third of its relays finds them a few at a time, and took 2.46 s against 1.83.

A relay's word that it is dark can be 2 s late, when packets come and no picture decodes. If no failure explains it no repair is on its way, so
that too gets no wait. The outside checker's seed 2000006 went from 3.44 to 2.96 s.

## My wrong guess: that more commits are quicker

The first comparison of those rules showed no difference at all: every one had a run of 4.5 s. A timeline for each hop showed why. The
leader committed an epoch every 60 ms as reports came in. A sender that lacks the running epoch's table is silent, floods stop there, and
the wave that catches a district up was overtaken by each new epoch and began again. A fallback had been committed in good time, and the
repairs of upper layers that followed kept it from working.

Now an epoch that strands nobody waits, for up to 2 s, for the relays that were unproven at the last commit. That took mass 20023 from 4.5
to 2.8 s, and from 45 epochs to 29. Its first form also held a new leader's first repair for 2 s, because to a new leader everyone is unproven.
Epochs that do strand somebody are kept a lease apart while several failures are being reported. That made little difference to the mass
failures above, and took loss 20000 from 21 epochs to 8.

## Silence as trouble

The plan was that a relay which owes a report and stays silent should count as dark. It cannot do so always, since a launch is a reboot like any
other and a deep city takes longer than the wait to light up. I built it to count once any link had broken (f25adaf).

| Reboot seed | 20002 | 20007 | 20013 | 20017 |
|---|---|---|---|---|
| Silence counts, s | 2.56 | 3.38 | 2.51 | 2.34 |
| It does not, s | 2.54 | 2.21 | 2.51 | 2.34 |

A new table in the middle of a relighting did more harm than the extra senders did good. Silence now only keeps a relay's clock running, and
puts it in the district if there is a fallback. The front of a relighting always reports what stops it, so little is lost.

## Proof that never comes

A relay that loses video for under 0.4 s says nothing, so a fallback that works well gets no proof. Letting each doubt lapse after 3 s kept
districts down for that long. Doubts now lapse together, a lease and a second after the last relay was doubted or proven, which is soon after
a quick cure and never in the middle of a slow one.

## Presumed deaths

A relay that two neighbours had lost used to count as dead for a second, with everything behind it. When all but one of a district's links are
cut, the relays at its edge look just like that, and the district went out of the plan and lost its clock. Their other links are now only a last
resort, and are not used for the presumed relay's own sake.

## Loss as a rate

Each flip of a link between good and poor used to be a repair: 217 epochs in 25 s of 8% loss. The ends' rates are now pooled, moved only when
they leave a band, and handed to the planner at most once a second. I first let a link that crossed 20% count as a failure, to be repaired at
once, and mixed-links had 81 epochs.

Harbor-district's rain now takes 8 epochs. mixed-links still takes 65, with eight failures in it. Waiting a second for every loss broke promise 4
there, so a loss that leaves a relay only an unusable link is taken in at once. I also gave "unusable" hysteresis, and the outside checker found the
price: a link that fell from 50% to exactly 20% stayed unusable, with the relays behind it dark for 9 s. There is now one threshold, just above 20%.

## The limit on layer changes

The rota kept a ledger of every relay's changes. Without it only an improvement can take a layer away while nothing fails, so it is enough
that one may do so once a minute: a gain, a loss and a gain are three changes.

## Saying beforehand how long a recovery takes

The first estimate used the depth of the tree, and was a second too high for a town whose tree is 42 deep. Relays ignore the tree, so what counts is the
shortest way through the senders, 15 hops there. Fitted to 24 simulated reboots, the estimate is within 0.4 s in 21. It is high in two crowded cities, by
design, and 1.2 s low in a city of 900 with frames of 20 ms, which it warns of anyway.

## A second blow during a reboot

A cut in a rebooting city is found only when the relighting reaches it, up to 2 s in, and the cure then starts a second wave. I measured falling back
everywhere as soon as most of the city is within reach and silent. Longest outage in s, with seeds of `benchmarks/disasters.py`:

| Run | Relays | The plan's own recovery | Falling back at once |
|---|---|---|---|
| reboot 20003, 20004, 20005, 20009 | 500 | 1.86, 2.09, 1.98, 1.28 | 1.24, 1.76, 1.56, 1.38 |
| blip 20007, 20009, 20025, 20033 | 500 | 2.14, 1.26, 1.85, 0.86 | 1.49, 0.71, 1.10, 0.77 |
| reboot 20038 and 1000, rings with detours of 69 and 73 hops | 900 | 4.62, 5.17 | 3.41, 4.84 |
| lantern-bay, with nothing else wrong | 900 | 1.80 | 2.16 |
| lantern-bay, without the 104 relays whose loss forces 52 hops | 900 | 3.78 | 3.17 |

It wins where a second blow comes, and otherwise costs time and some seconds of upper layers. So it is done only where the estimate leaves no time
for a cure, as in lantern-bay. I had expected the shortest paths to halve the wave. They do not: a relay with two slots passes the table on at about four
frames a hop, and a trunk relay at under three.

In mass 40000 the first fallback lacked the one sender that led into the district. I guessed that the rim was too narrow, but neither a wider rim nor the
whole city gave that relay a slot. The repair had tried it for upper layers, and trimming those took its base layer too. Mending that gave 2.36 s for 2.67.
A district of most of the city does now take the rest with it, because in mass 600028 an epoch for six more senders overtook the relighting.

## What is still out of reach

A ring that is cut as it reboots has a path of 70 hops or more. The warning counts 2.9 frames for each, which is the least, so detours of about 50 to 60 hops can be late unwarned. A city of 60 slots has no room for a fallback, and needs reports like any other plan. And in
cities of 900 with the standard radio, a fallback that changes hundreds of rows reaches a dark district at about ten frames a hop, because each relay
fetches all the rows before it passes them on. The lifeboat's table fitted one packet, and I underrated how much of its speed came from that.

## Removed in 0.3.0

[The rescue](rescue.md) replaced the fallback, and `lanterncast.planner.local.fallback` went with it. 0.2.0's manual had named that function, so a program that calls it now fails at the import.
It was not put back, since no cluster would run the plans that it makes. The changelog names what to use in its place.
