# Repeating what the next sender does not echo

## The problem

Lantern-bay, 40 to 44 hops deep, missed its aim from 8% loss and broke the limit on unasked changes from 12%. Slots were not short. Each loss
cost about 7 frames, because both relays must think, and a packet is lost five times along such a path.

Links are symmetric, so a sender hears the next one pass each packet on. A radio can treat that as an acknowledgement, with no more than its
duplicate filter: it repeats a packet whose *echo* has not come within a frame. Half of those repeats are wasted, since echoes are lost too.

## Options

The figures are for a row of 44 senders with 13 slots each and a few leaves, under a plan held still for 10 s, one seed. They give the delay of the
median and the slowest picture at the last sender, in frames (26 and 43 with no loss), and the falls at all relays.

| Loss, and slots in the ladder | Requests and codes (3f64cc9) | Echoes | And senders wait 4 frames before asking (kept) |
|---|---|---|---|
| 3%, 13 | 56, 78; 0 | 52, 78; 0 | 47, 67; 0 |
| 8%, 11 | 74, 98; 22 | 61, 85; 0 | 52, 75; 0 |
| 12%, 9 | 76, 98; 29 | 51, 78; 0 | 46, 70; 0 |
| 16%, 8 | 78, 97; 61 | 53, 77; 0 | 47, 73; 0 |
| 20%, 7 | 83, 97; 110 | 52, 98; 35 | 45, 73; 0 |

The simulation also took a fifth to two fifths less processor time, since relays ask and decode less.

| Variant that lost | Result |
|---|---|
| Repeats go ahead of new video in every layer (`WF` in 5d4fd8c) | 120 falls at 3%, where idle slots alone have none. A follower's queue makes its echoes late, which causes more repeats. |
| The wait for an echo is two frames | 1 to 5 frames more delay |
| A second repeat also goes ahead of codes | 136 falls at 20% with 8 slots in the ladder, against 3 |
| More codes ahead of need, or extra answers to listeners (d2106b6) | More delay at the senders, and no fewer falls |
| A queue of their own for those codes (57cc3c0) | 12 frames less at overloaded senders, and as many falls at the leaves |

I had expected listeners to be short of codes. They are not: a code cannot pass its sender's own holes, and a listener asks once a cycle. Only slots help them.

## What went wrong

Tables name no parents, so a follower is whoever has lately asked. After a switch, retired followers never echoed, and every packet was repeated for 2 s.
A follower now needs credit, which echoes earn and packets spend.

Sudden loss finds the pool full, so there were no repeats, and the extra wait before asking made the base layer late. In six rows of 17 to 44 hops at 12 to 20%,
116 relays lost the base in the first 2.5 s. With base repeats ahead of the upper layers, no wait in the base, and trust after three echoes, 14 did.

## The margin

The most slots that the ladder could take of 14, with hardly a fall:

| Hops | 8% | 12% | 16% | 20% |
|---|---|---|---|---|
| 6 | 13 | 12 | 10 | 9 |
| 44 | 11 to 12 | 11 | 9 | 8 |
| 70 | 11 | 10 | 8 | under 7 |

A square law fitted to this gave old-town 8 slots of video in 13 at 20%. That had 11 falls in 25 s, because a city has many more leaves than the row. The need is steeper than a
square, and is now 0.88 / (1 − q)^2.85. This is also why the test of two hops at 20% cannot have 6 slots of 10 again, as it had in 0.2.0.

Hysteresis lets a plan stand until the loss outgrows it with no allowance, so the bare formula must itself be enough. I moved some of the allowance into it: 1.25 became 1.15.

## Leaves under heavy loss

Lantern-bay at 16% served 0.74 Mbps, because a few leaves broke twice and were then held back. Their senders had 40 frames to spare. Each leaf held a chain of codes that was one short, and had three turns in which to ask.

The figures are for a row of 44 senders with 18 leaves, at 16% for 20 s, one seed. The second is the share of the leaves' pictures that took over 80 frames.

| Variant | Median delay at the last sender, frames | Slow pictures, % |
|---|---|---|
| Before | 53 | 5.2 |
| Leaves get codes, however few they are | 47 | 2.1 |
| And two spare codes for each likely loss (kept) | 48 | 1.2 |
| Codes, and a third copy ahead of them | 46 | 4.7 |
| Codes, and more of them ahead of need | 50 | 1.7 |
| Repeats ahead of video while little waits | 60 | 12.7 |

I had not expected answers to leaves to delay the trunk. The likely cause is that a plain answer awaits an echo, which a follower that has the packet never gives. After bursts, codes cost about a third more falls, so
they start at 4% of random loss.

When such loss sets in, the deepest relays rose at a keyframe that was only just in time, and fell at the next picture. A layer now rises under loss only if it arrives within 0.8 s. A layer that loss has made late also
gives up its holes as far as the next keyframe, which alone gained 0.2 layers over the first 7 s.
