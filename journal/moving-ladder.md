# Moving the ladder in repairs

**Problem.** A plan that fills the frame has no room for the sender that a repair adds. With a fixed ladder a district then lost a
whole layer. Thinning everywhere makes room, but done naively it rewrites every sender's row.

Figures are from `benchmarks/repair.py` on lantern-bay, planned at 13 slots (5.2 Mbps), on a busy machine. "Settled" is after
`improve` has nothing more to offer, with no fresh plan. Each line is one run of 40 or 60 single failures, so small differences are noise.

## Spare slots stay in the row

Each sender has a need for each layer, and what it holds beyond that is spare. Thinning only lowers needs. The search for slots may
evict a holder that has a spare one for nothing, so only the slots that a new sender really takes are trimmed. A repair changes a
median of 9 rows and at most 30, in 4 to 6 ms, with no bystander.

I expected one slot to be enough. It is two in four failures of ten: a crowd of 8 senders of 13 slots and its standbys fills the frame, and
9 of 12 do not fit beside the standbys. Trying harder before thinning bought little (12 slots, 100 failures):

| Before thinning | Kept the ladder | Median ms |
|---|---|---|
| 2 paths, 3 chains of moves for a slot (kept) | 23 | 14 |
| 20 chains | 25 | 25 |
| 10 paths | 28 | 40 |
| Both, and standbys may be dropped | 59 | 40 to 110 |

So the repair thins and is quick, and `improve` does the slow part while everybody has video.

## Winning the slot back

I guessed that the colouring was the limit. It is mostly the backbone: after 48 repairs that thinned, recolouring the whole city with 100,000
evictions restored the ladder in 8, and in 6 of those by changing some 300 rows. Longer chains of moves did little for the same reason.

| Widening by | Settled at 4.4 / 4.8 / 5.2 Mbps, of 40 | Rows, median and most | ms for a step |
|---|---|---|---|
| Moving slots and dropping standbys | 10 / 21 / 9 | 13, 31 | 30 |
| Also annealing the senders round the stuck crowd | 1 / 26 / 13 | 18, 150 | 250 |
| The same, with a dearer change and a cap on rows (kept) | 3 / 27 / 10 | 14.5, 64 | 70 |

Where ten access points ask for much and the rest for little, the top layer's paths wander as the ten move. Annealing cannot straighten a long path,
since it moves one relay at a time. Over 16 such moves in four generated cities of 200:

| | Mean lowest rate, Mbps |
|---|---|
| Annealing only | 5.67 |
| Also taking the layer away and laying it afresh (kept) | 5.97 |
| A fresh plan from 50 steps of search | 5.68 |

## Going back

I expected to need no stored plan, because the spare slots remember the wider ladder. They do for one failure, but
not after a whole district has taken them. From a plan of 4.8 Mbps:

| After | Local steps only (52e20e3) | Going back to the best plan so far |
|---|---|---|
| A fallback for the whole city | 4.4 Mbps, 160 more senders | The first rate and senders, in one epoch |
| 8% loss, then none | 4.4 Mbps | The first rate |
| 60 failures, all mended | 4.0 Mbps, 14 wraps | The first rate and wraps |

The earlier plan is only a candidate. It is repaired for the present conditions and must win the same comparison as any other step, so a
controller that has forgotten it loses speed and nothing else.

It also bounds the reserve. A thinner ladder frees slots all over the city, and `improve` spent them on standbys that the first plan had never had:
a median of 102 rows for one failure. Rebuilding only as much as the earlier plan had brought that to 13.

## One order for all steps

At first each step had its own test: fairer rates for some, fewer gaps in the standbys for others. In 1,200 random small meshes, 33 never
settled, nearly all with loss: a standby was bought with a layer, and the layer won back with the standby. Now every step must gain in one order
(2721fa8): the base for all, the lowest rate, standbys, then the other rates. That left 1 in 800, where going back to an earlier plan for the sake of
a floor that nobody asked for closed a circle of three steps. That floor, where it is popular, now has its own place in the order, ahead of standbys.

Standbys rank below the lowest rate because the search ranks them so. I first let them give way only to a slot that most rows still held,
but in a small mesh one repair trims every row, and the slot never came back.

## The fallback

The lifeboat (lifeboat.md) replaced the whole plan. The fallback only adds base senders to the running one, with the same search for slots. Trying
every new sender at each step of the ladder took 170 ms for all 900 relays. Thinning as soon as one is stuck takes 50.

A base slot is 85% full of video, so a sender with one has little room for the tables that a rebooted neighbour needs. Longest outage in seconds, in
those of ten `mass` disasters (seeds 20006 to 20015) where the choice made a difference, before the relays' own catch-up was mended. I kept the last, since the base layer's promise outranks a few seconds of rate:

| Base slots for a fallback's senders | 20012 | 20013 | 20014 | Lowest rate during a fallback for 45 relays |
|---|---|---|---|---|
| One | 7.26 | 3.30 | 3.52 | 2.8 to 4.0 Mbps |
| A second if it is free | 6.23 | 3.18 | 3.79 | The same |
| A second, thinning for it | 6.10 | 2.55 | 3.16 | 0.8 Mbps |
