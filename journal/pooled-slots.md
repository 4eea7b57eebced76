# Pooled slots, and why delay was the limit

## The problem

At 3cb89ac old-town served 5.5 Mbps at 2% loss and 3.3 at 3%. From 4% the planner rounded each layer up by itself, which cost up to five
slots of fourteen. And a large switch of epoch cost pictures under any loss at all.

The arithmetic said that throughput was never short: at 8%, ten slots of video and their repairs fill 9.2 of 14. What runs out is the
picture's second. A keyframe queues for 0.3 s at the head-end, a listener asks once in 14 to 16 frames, and each loss on a path of up to 44 hops adds about 7 frames.

All figures are single simulated runs, mostly of 20 s, under a plan held still unless it says otherwise. A *fall* is one access point's relay losing a layer that it uses.

## Who gets a slot

| Rule | Why not |
|---|---|
| Each slot keeps its layer, and lends it when idle | Not built. A repair could still wait behind another layer's fresh video. |
| Strictly the lowest layer first | Not built. A table or a burst would fall wholly on the top layer, which may have one slot, and take ten times as long to drain. |
| The base, then the greatest lag divided by the layer's number (kept) | Lag counts a wait in the queue and a wait for repair upstream alike. |

Idle slots repeat the packets that lag most, so a packet that has waited once seldom waits again. It costs the relay's process nothing. It went in together with
the pool (da64a41), so I cannot say what each is worth alone. Together, on old-town's 14 slots:

| Loss, % | 3 | 5 | 8 | 12 | 20 |
|---|---|---|---|---|---|
| Ladder's slots with no fall | 13 | 12 | 11 | 9 | 6 |

These are points that held, not limits. The planner allows four repairs a loss, once for the whole pool, and counts the extra slots in whichever layers
hold them already. So thinning for loss changes no row. With a full ladder at 3%, coding ahead of need with no spare slot took 5 falls to 0.

## Why a switch cost pictures

I expected the table, whose copies displace video. Tracing the longest holes showed three plain faults in asking instead.

| Fault | Change |
|---|---|
| A listener asked its old feeder, which had stopped sending, for three rounds of 16 frames | Neighbours that the running table has retired are forgotten |
| A listener noticed a hole at its turn, waited four frames for a slower path, and so missed the turn | Only senders wait |
| Where the flow had reversed, senders asked their own children, and requests went in circles | Only new packets make a feeder, a switch discounts the old ones, and a hole that stays is put to all senders |

| Falls, with two unrelated plans alternating every 3.1 s | 3cb89ac | Pooled | And the first fault mended | All three |
|---|---|---|---|---|
| harbor-district, 1% | 124 | 61 | 18 | 0 |
| harbor-district, 3%, one slot thinner (16 s for the last two) | | 92 | 13 | 0 |
| lantern-bay, 1% (10 s, then 7 s) | 424 | | 38 | 0 |

The first of these changes also let a stale hole in any layer, not only the base, have a code that ends with its request.

## Without a majority

At 10% with a full pool, pooling alone gave 0.97 Mbps: every layer was short of repairs and broke in turn. Answering a few listeners at once gave 1.74. I
considered steeper priorities, and hurrying the lower layers' codes, but both leave the top layer wasting slots on pictures that break. So after 2 s a sender stops
its top layers (03a70f1): 3.66 Mbps. The risk is a sender that does so while the planner thinks its plan sound, so it acts only above 5.5%, where the planner
acts from about 3.3%, and only if its links to other senders lose as much. Going by the median of those that ask, the gateway acted seconds late (2.23 Mbps on one plan,
and 2.22 at 6%), since most of them hear a second sender. Going by the worst gives 3.86 to 3.91 on three seeds, and 3.78 at 6%.

## Deep paths

Old-town is six hops deep, and it misled me. A generated town with a trunk of 33 senders served 1.02 Mbps at 12%. I first blamed a sender that the planner
had left no spare slot, because its child "heard two senders", of which one was far too slow. That was real, and upper layers no longer count a second sender, but it did not cure it.
Counting each slot's use along the trunk showed layer 4 up to 1.8 s late. A sender that had given a packet up fetched it again for a child, and such
packets, lagging most, took all the repeats. Requests took two more slots a frame, since a repeat gave way to any note.

| That town at 12%, ladder of 10 in 15 slots, 4 s | Falls | Layer 4's worst delay at hop 32, frames |
|---|---|---|
| Before | 416 | 188 |
| Nothing given up is fetched again, and notes ride beside repeats | 6 | 75 |
| And about a frame's worth of codes queued ahead of need (kept, fb0ba61) | 0 | 51 |
| The same with no codes ahead of need | 9 | 56 |

The planner's need became 0.88 × (1 + 2q)², which is steeper at 20%. That is still not enough for lantern-bay's 44 hops from 12%. The need should grow with the path's
depth, or follow the breaks that relays report; I tried neither.
