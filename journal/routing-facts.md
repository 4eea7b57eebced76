# The way that facts take to a gateway

## The problem

A cut went unreported for seconds (F61). A probe of disaster `loss` 895020 counted 9,000 facts held by radios, for 2,700 subjects, and followed every relay's next hops: at times 879 of 900 led into a loop. On lantern-bay-real, with nothing failing, a third did.

A relay chose afresh at each wake, from the few frames since the last: the neighbour that was first with most stamps, times (1 - loss)^8, times 8 if it promised to go on. When a parent's packet is lost, a child that overheard it is first. The weight then prefers that child whenever its link is the cleaner. A fact that passes the same hop twice is taken for a copy and dropped, so it waited for its relay's next repeat, up to 8 s later.

## Options

The delay is in frames, from when a relay first says something until a gateway has that or later news. It is from the first 12 s of lantern-bay-real.festival, simulated.

| Choice of next hop | Relays that lead into a loop | Alerts: p50, p90, p99 | Other facts: p90, p99 |
|---|---|---|---|
| As it was | 32% | 13, 174, 463 | 223, 802 |
| A fading count (0.93 a frame), times (1 - loss)^2 | 15% | 10, 64, 344 | 188, 619 |
| The same at 0.97 | 13% | 9, 69, 344 | 196, 594 |
| 0.93, no weight for loss, and a lead of 1.5 to take over | 2.1% | 9, 27, 73 | 132, 410 |
| **The same, with no weight for a promise, and fewer repeats** | 2.1% | 9, 27, 69 | 142, 356 |
| The same at 0.85 | 6.8% | 9, 29, 222 | 171, 406 |

The count already allows for loss, since a lost packet is never first. Any weight on top of it breaks the order that makes the route free of loops.

That row also let repeats grow by 16 and not by 4. By itself this took the facts said from 27,500 to 18,300, and gained no time. It was not kept, since a fact that dies with a relay would wait longer.

## Not built

- A rank in each packet, as in CTP or RPL. The header and the stamp have no bit left.
- The plan's parent. It has no loops while the tree is whole, but facts matter when it is not: a relay that is fed by a detour through its own subtree would loop until the repair that waits for its report.

## What it does not cure

In the disaster the delay hardly moved (alerts: p50 164 to about 160). There all facts must pass senders of one slot that have a backlog of video.

## The rules in 0.5.0

A link counts as down when it falls silent, and also when the neighbour is *deaf*: it is heard, but only repeats an old stamp, though this relay has sent newer ones for 26 frames or several turns.

Radios carry facts to whichever neighbour is first with new stamps, a route that needs no tree and mends itself. Broken links and darkness go first, and other facts use only the room that video leaves.
Each hop acknowledges them. While the next hop does not, any other neighbour with a way up takes them. A radio that dies takes some with it, so a relay also repeats each fact.
A radio takes no stamps from a neighbour that has acknowledged nothing for 64 frames, as long as another brings them, so facts go round a link that works only one way.
