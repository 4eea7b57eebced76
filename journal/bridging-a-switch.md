# Bridging a switch

## The problem

In one calm simulated minute in 48, an access point saw five unasked layer changes. The limit is four.

I took it for the ledger's fault, since reports of asks come late and do not say whose, and wrote a second budget that needed no asks.
Then I traced the relay. The plans changed its layers twice, and one of those was asked for. The other four changes were two *dips*: at a
shift it was meant to keep layer 5, lost it for 0.7 s, and got it back at the next keyframe. The new budget would have counted neither, and was never committed.

The docs said that a switch costs no picture. Counting dips showed that it did in 80 of 184 calm runs, 4,566 times in all. No check had looked, because
one dip stays within the limit.

## Why

At a switch the far end of the top layer is 12 to 25 frames behind the gateway: 3 to 11 from the order of its slots, and the rest because the
new table borrows that layer's slots on its way. What is in flight dies with the old branch, and must be fetched through the new one. Two things stopped that.

| Cause | Change |
|---|---|
| A relay that had just been given the layer judged its queue by the last picture that it had seen, minutes old or none, and shed it | With no picture begun since a gap, it sheds nothing |
| Senders that are new to the layer lack the gap too, and each passed the request on at its next wake. Pulses travel down, so going up took three frames a hop | A request on a neighbour's behalf wakes the next relay |

## Options

The *ring* is `two_ways_round` in the tests: the longest new branch, in steps of 5 hops, across which a lag of 12 or 20 frames is bridged. The
runs are `benchmarks/disasters.py tight-calm --seed 31000 --runs 192` (184 for the first row). A few of the dips are plans that take a layer from a relay with no viewers, and give it back.

| Variant | Ring, hops | Runs with a dip | Dips | Runs with 4 or more changes | Worst-served, Mbps |
|---|---|---|---|---|---|
| Before (cf7e0b2) | 5, 5 | 80 | 4,566 | 21 | 3.93 |
| Both changes above (6fa4b20) | 20, 10 | 26 | 695 | 3 | 3.92 |
| And an upper layer's wide gap gets 0.6 s, not 0.45, and senders fetch as far back as they remember (84389f7) | 45, 45 | 13 | 26 | 0 | 3.91 |

The last row costs 0.017 ± 0.007 Mbps on these seeds. In the twelve runs that I compared, the shifts had gone to other districts; on 96 fresh seeds the cost was
0.006 ± 0.007, and in festivals nothing. The base layer keeps its old limits, and 1,344 disasters broke promise 4 in the same ten runs as before.

| Not built | Why |
|---|---|
| The head-end holds the top layer back until the old branch has drained | It would need 0.25 s, for everyone on that layer. With a keyframe on top, that nearly fills its queue of 0.4 s. |
| Every sender repeats its last 25 frames at a switch | It doubles the lag at the far end, whether or not anyone has a gap. |
| Every resend request wakes its neighbour | Under loss most senders would wake in every frame. |

## What was left

Four runs still dipped at an access point, each behind 40 to 52 new senders. More patience would not help, because the reassembler gives a layer up after 0.6 s.
So the ledger charges a move behind more than 35. I booked it as one change, reckoning that the budget had one to spare and that two dips at one relay were too rare to matter.
An independent check with longer frames, which I had not tried, broke the limit three times.

| Found | Cause | Change |
|---|---|---|
| 20 ms: one planned fall showed as three changes | The relay gave the layer up while packets that it had heard still waited, and a keyframe among them raised it again | They are handed on first |
| 25 ms: two dips and a fall | The rare case is the usual one when no branch can be bridged | A dip is booked as two |
| My own sweep after that: 1 of 49 runs at 25 ms, and 21 of 24 at 40 ms | The lag is in frames and the patience in seconds. Every shift cost somebody the base layer, and the layers came back in steps | No rota where no new sender can be bridged |

Without the rota, 25 ms towns fall from 1.70 to 1.57 Mbps, and their longest calm outage from 1.7 to 0.2 s. One run of 24 at 40 ms still breaks the limit, at a renewal.
I left renewals on, untested against the alternative, because wear is counted in frames and so hurts most where they are long.

With 10 ms frames, the whole change costs a calm minute 0.027 ± 0.010 Mbps on the 96 fresh seeds, and a festival nothing. Of 192 calm runs, none reaches four changes.

## After relays had to think

Once a relay needed a frame to think, the request climbed at two frames a hop, and a new branch of 36 hops took 118 frames of a picture's 100.

| Option | Verdict |
|---|---|
| Every new sender fetches its last 25 frames at once | It delays every raise's keyframe by as much. Not built. |
| The head-end holds the layer until the old branch has drained | It delays the whole city, and the planner would have to know the lag. Not built. |
| **A new sender's radio passes the request on, and wakes its relay as it does** | One frame a hop. The ring is bridged at 44 hops, and not at 50. |

Only a request on a neighbour's behalf takes that route, and only in a sender's first 0.75 s with the layer. Ordinary requests under loss would otherwise be answered by every relay up the branch.

## Under loss

Large switches still cost pictures at any loss, and sometimes the base layer, which called a rescue. I expected queues behind the new table. But nearly all the relays that fell were listeners, and
tracing one showed its requests being heard 20 to 35 frames after it had made them. A listener has one packet a cycle, its radio floods the table like any other, and each chunk filled a turn. Requests now go first in a turn.

| Falls in layers that are asked for, in three switches between unrelated plans of 300 relays | Before | After |
|---|---|---|
| Generated city 73 at 14% | 22, three of them in the base | 0 |
| Generated city 74 at 2% | 2 | 0 |

The outside checker had five seeds for this clause, and none of them shows it in simulation at 3f64cc9. A sixth, 2310019, was its own mistake: it blamed a ladder for a fall that the next plan had ordered.
Seed 1310051 is real, and stays. A sender with one slot must flood every table too. With three epochs a second its queue reached the radio's limit of 0.35 s, and a leaf lost 0.6 s of the base.

A chunk that one relay missed in all its copies was fetched, and then passed on by each relay in turn, at about three frames a hop. So 30 hops down, the table came after the switch. The neighbour now answers with
the flood's own chunk, and the asker's radio floods it on. I did not measure this change by itself. `benchmarks/lossy_switches.py` counts the switches that cost a picture.
