# Starting a relay over the air

## The problem

A relay that has just booted has no time, no turn and no row, so it cannot ask for anything. It must have video
within 3 s, even when its whole district, or the whole city, booted with it.

## Options

- **Rows for silent neighbours in each turn.** A booted relay does not know its neighbours, so a chain of them needs
  rows from ever further upstream, at a turn (8 frames or more) for each question and answer.
- **A carousel from the head-end.** The spare bytes of the base layer would take about 4 s to go round.
- **Every relay holds the whole table.** Any relay can then start any neighbour with no controller and no uplink.

Only the last was built. Leaving out parents makes it small enough: relays take video from whoever sends it and
route reports by the gateways' pulse, so they never need the tree. Lantern-bay's table is about 4.4 KB, ten packets;
a repair's delta is usually one. Relays need no disk at all, so kept, old and empty disks are one case.

The table also holds each relay's degree. A relay that hears that many neighbours reports "all good" in 4 bytes
instead of a roster, and stops offering the table in its turns.

## What went wrong

Rebooting all of lantern-bay first gave a 3.5 s outage. The table crossed the city in 0.7 s, but the base layer then
ran 55 frames late for seconds.

| Guess | Result |
|---|---|
| Relays ask for packets that a slower path is about to bring, so wait before asking | No change (kept: it is right for a mended link) |
| Relays that are not yet decoding should not fill large gaps | 55 to 41 frames; nothing once the real cause was fixed, so removed |
| Each standby queued video while it pushed ten chunks through its one slot, and those delays added up along a chain; relays then forwarded both the late and the timely stream | 9 frames |

Now a sender that has just booted starts its video after the table, and nobody forwards an old packet that was not
asked for. With the restart timed to just miss a keyframe, all of lantern-bay has video 1.5 s after it, and a
900-relay strip 30 hops deep after 2.5 s.

The table grows with the mesh, and so does the time for each hop. Far beyond 1,000 relays, a reboot of the whole
city would not meet 3 s.

## The table was too slow a way to hand over a turn

The outside checker found a leaf of a 900-relay city dark for 6 s. Its only neighbour had lost its stream slots while the
leaf was dead, so the table came a chunk a turn, and during a burst of commits the snapshot kept being replaced before it was
whole. Without the table the leaf had no turn; unheard, it was given no sender. Turns never change, so they are now handed
over apart: 10 bytes by name to a neighbour that fell silent, or a page of them for one never heard.

## Where a district's three seconds went

In a generated 900-relay storm (town, seed 6054) 45 relays reboot after their slots have gone to others, and one was dark for 3.07 s:

| Until | Seconds |
|---|---|
| the first link is reported | 0.25 |
| the repair is begun: links kept returning, so it waited its full 0.4 s | 0.40 |
| it is committed, and its epoch starts | 0.92 |
| the last relay has packets. Each sender first needs the whole table, so it missed the epoch's keyframe by five packets | 0.34 |
| the next keyframe is whole there | 0.77 |
| that is handed over. It waited in vain for layer 2, which the table's chunks had put 0.6 s behind | 0.39 |

Three changes were tried on the first 25 s of such storms. *Hurry*: in a long outage a keyframe waits only 0.08 s for upper layers.
*Encore*: an epoch that brings links back asks for a second keyframe. Longest outage, and worst-served Mbps:

| | 6054 | 6058 (ring) | 6026 (ring) |
|---|---|---|---|
| Before | 3.07 s, 3.487 | 2.60 s, 3.254 | 2.50 s, 3.269 |
| Hurry after 2.4 s, and the encore (26d08a1) | 2.79 s, 3.487 | 2.48 s, 3.254 | 2.38 s, 3.262 |
| Also the repair waits 0.2 s at most | 2.43 s, 3.247 | 2.48 s, 3.237 | 2.44 s, 3.254 |
| **Also hurry after 2 s** | 2.16 s, 3.255 | 2.48 s, 3.237 | 2.44 s, 3.254 |

The last two rows cost 6054 some rate, and at first were not kept. But a strip of 500 at 2% loss (seed 7047) was still dark for 3.16 s without
them, and 2.55 s with, and a rate counts only if the promise holds. The encore shows its worth only with the earlier repair, where it took
6054 from 2.77 s to 2.17 s: a second has room for just one extra keyframe.
Having neighbours offer different pages of turns made no steady difference. What remains is the table's slow way into a district with no senders.
