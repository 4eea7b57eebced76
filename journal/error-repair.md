# Lost packets: resend on request

## The problem

One lost packet freezes a layer until the next keyframe. At 1% a hop, most seconds of a far relay's video have one.
The only spare airtime is the 15% of each layer's slots that the encoder leaves.

## Options, all built and run

A generated town of 300 relays, 15 s, in the simulator. Figures are the Mbps served to relays with an access point,
as a time average: worst relay / mean. With no loss all three give 3.60 / 3.73.

| Method | 1% loss | 2% loss | Worst time dark at 2% |
|---|---|---|---|
| Overhearing only: take a packet from any neighbour | 0.53 / 2.85 | 0.51 / 2.08 | 19% |
| Overhearing, and an XOR parity packet after every 11; any relay rebuilds one loss and passes it on | 0.95 / 3.42 | 0.55 / 3.01 | 11% |
| Overhearing, and resending on request | 3.60 / 3.73 | 3.60 / 3.73 | 0% |

The parity code and the comparison are `benchmarks/error_repair.py` in commit f5d8bd5.

Parity fails because two losses in one group at any hop are fatal for everything below, and the headroom allows no
stronger code. Resending spends the headroom only where and when something was lost. It also does a second job
that parity cannot: when an epoch moves a relay to a shorter path, the gap is fetched, so a switch costs no picture.

I had expected overhearing alone to protect the base layer, since every relay hears two base senders. It does not
near the gateway, which is the only source of every packet.

## What went wrong: standing queues

A layer runs at 85% of its slots, so a queue drains slowly, and it cannot start to drain until the one above it has.
The swarm found that after 4 s of 40% loss, queues along a path added up to more than 1 s, and 5 of 9 small cities
stayed dark for over 3 s after the loss had ended.

| Fix | Worst outage after the loss ends |
|---|---|
| Drop a queue that has stood for 1 s | 1.93 s (9 cities); but it would also drop the harmless queue after a switch |
| Drop a queue when it makes pictures older than 0.75 s | 2.98 s (18 cities) |
| The same at 0.6 s and 0.5 s | 3.66 s and 3.36 s |
| At 0.75 s, and never resend what was dropped | 1.52 s (18 cities) |

That a lower threshold was worse gave it away. The neighbours saw the dropped packets as a hole and asked for them,
which put the queue straight back.

## What went wrong: hubs

Every test of loss had used rooftop towns, where nearly every relay hears two senders. A sweep of 64 generated 900-relay
cities, run to settle something else, had two hub-and-spoke storms in it, with outages of 9 and 20 s at only 1% loss. NYC Mesh's
real layout gave 7.4 s. The swarm's cities are too small to have such hubs.

A hub with 77 leaves that hear nobody else must resend about half of its packets, since each leaf loses different ones. The
headroom is 15%.

| Option | Result |
|---|---|
| One XOR for several leaves' losses | Not built. On paper a window of 16 needs 12% at 1% loss but 27% at 2%, so it would not keep the promise. |
| Resend the base in an upper layer's slots | Not allowed: promise 1 ties slots to layers. |
| A second base slot, from free slots and layers above the floor | 20 s → 1.5 s and 9 s → 1.7 s. NYC Mesh's largest hubs found no slot. |
| The same, and standbys give way too (kept) | Its largest hubs all got one, and the floor stayed at 3. Eight storms at 1 and 2%: 1.8 to 3.2 s. |

A standby guards against one failure for the second that a repair takes, while a starved hub is dark for as long as the loss lasts.

Every job used to retry the hubs that had found no room. On metro that was 46 ms on top of a 21 ms repair. Trying only those that the
failure has made or enlarged takes 4 ms, and the next improvement tries the rest.

### Hubs that still went dark

Two outside seeds had outages of 3.1 and 4.3 s at 2% loss, long after the last failure. Both were hubs with one base slot, for three reasons.

| Cause | Change |
|---|---|
| A hub planned while its leaves were down looked like one that had been refused a slot, so their return did not try it | Refusal is judged under the links that were down then |
| The improvement that gave the slot also took one relay's top layer, its fourth change in a minute, so it was refused, again and again. The city sat on one layer for 6 s with room for three | A floor that local changes can reach now goes before the reserve |
| The frame was full, and the floor never gave way | It does where resending needs more than the whole slot |

A hub with one slot at 2% loss for 120 s, two seeds each:

| Sole listeners | 6 | 9 | 12 | 16 | 20 | 28 |
|---|---|---|---|---|---|---|
| Longest outage, s | 0, 0 | 0, 0 | 3.5, 3.2 | 3.3, 3.5 | 4.5, 4.2 | 5.6, 5.4 |

The arithmetic puts the edge at 10. I considered giving up the floor only once a hub says that it is swamped, which would cost nothing on a dry night. But
that hiccup can follow straight on from a failure's outage, and the plain rule changed no default plan of six shared and eight generated hub cities.
In a cramped one it does cost a layer with no loss at all (6.0 to 3.6 Mbps, in 33 slots). An independent check also found 13 of 515 such meshes
that never settled: an improvement won the floor, the hub took it back, and the leftovers counted as a gain. Only a higher floor counts now.

## Hubs' upper layers

With extra base slots alone, the leaves of a large hub keep the base layer and little else. Covering all five layers takes up to 25 slots
a hub in place of 15, and I had assumed that this must cost the floor on every dry night. But generated hub-and-spoke cities give everyone
all five layers and still leave 10 to 40 slots free round each hub. So free slots are now lent, and the planner is shown the plan without them.

`simulate`, `generate storm` with the loss shown, one run each. No promise was broken.

| City, loss | Worst-served Mbps, before → after | Longest outage, s |
|---|---|---|
| hub-and-spoke of 300, 1% | 1.24 → 5.34 | 1.41 → 2.03 |
| another, 1% | 1.16 → 5.39 | 1.82 → 1.55 |
| another, 2% | 0.86 → 4.82 | 1.69 → 1.28 |
| hub-and-spoke of 200, 2% | 1.08 → 5.40 | 1.32 → 1.07 |
| hub-and-spoke of 900, 1% | 0.82 → 4.07 | 2.11 → 2.00 |
| hub-and-spoke of 300, a festival with no loss | 5.87 → 5.87 | 1.15 → 1.15 |
| nycmesh, 1% | 0.54 → 0.54 | 2.28 → 2.13 |

The price is up to 13 more rows changed in a repair. nycmesh's three largest hubs have no slot or one to borrow. Taking them from the floor
only while loss is seen needs a new report from hubs, and has not been tried.
