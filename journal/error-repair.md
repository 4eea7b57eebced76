# Lost packets: a sliding-window code, on request and ahead of need

## The problem

One lost packet freezes a layer until the next keyframe. At 1% a hop, most seconds of a far relay's video have one.
The only spare airtime is the 16% of each layer's slots that the encoder leaves.

## First choice: resending, not fixed parity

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

## Why resending was not enough

Resending costs a packet for each listener's loss. A hub with 77 leaves must resend half of its packets at 1%, and NYC Mesh's
layout fell from 2.0 to 0.5 Mbps. Release 0.1.0 lent hubs free slots and gave them a second base slot, which helped generated
cities and did nothing for NYC Mesh, whose hubs have no free slot. Five leaves at 40% also took the base layer from lossless ones.

## The code

| Library | Licence | Encode, µs | Decode one loss, µs | Overlapping spans |
|---|---|---|---|---|
| zfec | GPL | 12 | 14 | No |
| reed-solomon-leopard | Not in its metadata | 3 | 293 | No |
| raptorq | Apache | 112 | 97 | No |
| pyeclib's own interface | BSD | 12 | 173 | No |
| ISA-L, from pyeclib's wheel (kept) | BSD | 3 | The same sum | Yes |
| The same sum in plain Python | | 37 | The same sum | Yes |

These are for 32 packets of 512 bytes, on a busy machine. A block code can combine only packets of one block, so a sender must either wait for
the block's end or send packets that later ones cannot join. I did not build one: the only fast decoder is under the GPL, and ISA-L takes any
coefficients. The elimination is ours. It drops an equation whose leading coefficient cancels by chance, about one in 256, because the audit
sees only spans and would otherwise find a relay sending what it could not have had.

## Codes against resending alone

`python benchmarks/lossy_links.py`, 20 s, one seed, at commit 18df8e2. The loser is the same code with `--set repairs.CROWD=inf --set repairs.AHEAD=0`,
so it has the same cap and the same handling of crossed requests. It was run at b7978ca. Plain resending with no cap is in 58d02a0.
Figures are worst-served Mbps out of 2, and the longest outage. A + is one more slot in each layer.

| Case | Resending alone | With codes |
|---|---|---|
| 100 leaves, 1% | 0.21, 7.56 s | 2.00, 0.00 s |
| 100 leaves, 2% | 0.12, 14.14 s | 2.00, 0.00 s |
| 100 leaves, 5% | 0.09, 19.97 s | 1.86, 1.48 s |
| 100 leaves, 5% + | 0.52, 1.56 s | 2.00, 0.00 s |
| 100 leaves, 20% + | 0.11, 19.62 s | 1.89, 0.00 s |
| 54 leaves at 2% beside 6 at 25% | 0.15, 9.96 s | 1.93, 0.11 s |
| 15 lossless leaves beside 5 at 40% | 2.00, 0.07 s | 2.00, 0.07 s |
| 30 hops, 2% | 1.96, 0.00 s | 1.96, 0.00 s |
| 30 hops, 8% | 0.21, 7.24 s | 0.21, 7.24 s |
| 30 hops, 8% + | 0.67, 1.16 s | 1.73, 1.48 s |
| 10 hops, 20% + | 0.29, 5.29 s | 1.01, 0.00 s |
| 4 hops, 2% in bursts of 50 ms | 1.94, 0.00 s | 1.94, 0.00 s |
| 4 hops and 20 leaves, 5% in bursts of 100 ms + | 1.44, 1.64 s | 1.72, 1.56 s |

Codes do nothing for a row with no spare slot, where every answer is plain. That case needs the planner.

## What went wrong on the way

| Symptom | Cause | Change |
|---|---|---|
| One break, and the relay never got the layer again | Every coded packet reached back over the packet that it had given up, so none could be solved | A request says how far back a code may reach |
| Leaves stayed on the base layer although every packet came (harbor-district in rain: 1.62 Mbps, then 3.42 with this, the two changes below it and the slots) | The reassembler took a layer that was waiting for a repair for one that had stopped, so no keyframe waited for it | It is told which layers are being mended |
| A hub at 5% with no spare slot: 0.73 Mbps, against 1.19 with nothing sent ahead of need | Repairs share one queue in the radio, so each urgent one pulled a spare one ahead of video | Nothing goes ahead of need without a whole spare slot: 1.82 |
| A row of 30 hops at 8%: 0.78 Mbps | A packet is lost at several hops, and each wait is about 10 frames | Three coded packets for each expected loss, and requests that wake their hearer: 1.7 to 2.0 |
| A hub at 20% behind a lossy link: 0.54 Mbps, against 1.71 | Its own request was counted as served by a coded packet that its next hole made unsolvable, and its holes then split every span that it could send | Up to three askers get plain packets, whatever codes are in flight |
| Leaves at 25% took the slots of those at 2% (0.55 Mbps, then 1.69) | Holes that an unsolved equation covered were not counted, so they reported about half of their loss | They are counted, and the cap also looks at the room in the layer |
| A hub's base layer stayed 0.5 s late after it was given a second slot | Spare slots were taken for idle while video waited | Waiting video is counted first |

A hole is also given up as soon as its picture is a second old. That moved nycmesh's weak-tenth from 1.18 to 1.22 Mbps and mixed-links from 2.10 to
2.20, one run each, which is within the noise. It is kept because such a packet can help nobody.

I had guessed that repair ahead of need would always be free, since it uses idle slots, and that coding should be the rule and resending the
exception. Both were wrong for relays that forward, where delay matters more than slots. I also tried coding ahead past a sender's own holes,
and it was no better than waiting for them.

## Slots

With one listener, capacity alone would call for no extra slot up to 12% loss. But a row of 8 hops with none served 1.68 Mbps at 3.5% and 1.22 at
5%, while 30 hops at 8% with one served 1.7 to 2.0. So the planner now allows three repairs for each loss, which adds a slot from about 4.5%. Its term for
the unluckiest of many listeners agreed with the measurements: 100 leaves need nothing at 2% and a slot at 5%.

## When loss starves the base layer

Outages of 3.3 to 5 s remained at the onset of heavy or bursty loss. Following one relay beside the leader's beliefs showed three causes.

| Cause | What was seen | Cure |
|---|---|---|
| The relay spoke late | Packets kept coming, so it said dark 2.2 s after its last picture: 0.8 s for the picture to fall, and 1.4 s for a keyframe | It is dark once one base packet has been missing for 0.4 s on a lossy link, and until it has served for as long |
| The leader waited for the victim | It holds epochs for 2 s while a relay relights, and the rates that would cure that relay waited too | While a relay is dark among lossy links, that hold and the gap between plans for losses are 0.4 s |
| Bursts were counted as independent losses | A 15% link with bursts of 50 ms read from 2% to 65%, so plans took its spare slot away, or dropped it | Scatter between reviews widens the doubt. A burst may raise a rate as far as 20%, but neither lower it nor put the link out of use |

| Longest outage, s | Before | Dark after 0.8 s | Dark after 0.4 s | And bursts allowed for |
|---|---|---|---|---|
| Onset of mixed-links, seeds 1 and 5 | 3.41, 3.38 | 1.95, 1.92 | 2.18, 1.92 | 1.73, 1.47 |
| Lossy swarm 320054 | 3.34 | 3.23 | 1.51 | 2.02 |
| Lossy swarm 320073 | 2.42 | 2.80 | 1.12 | 1.12 |
| Lossy swarm 320024: epochs, worst-served Mbps | 34, 1.31 | | 56, 0.98 | 22, 1.72 |

The middle columns include the leader's shorter wait. I had guessed that saying dark when a hole is given up would do, but that comes at 0.75 s, and waiting
about that long left a breach. Speaking early has a price: some relays that would have mended themselves call for a fallback, and with the noisy rates it
bought more epochs and less video. The gap of a switch can also stand for 0.4 s, so a relay whose links lose nothing keeps the slower rule.

Fresh seeds then showed a fourth cause (730091 and 730096, 3.03 and 3.26 s). A leaf at 20% held one hole for 0.75 s while repairs kept coming. Every code
reached to the newest packet, so the hole's equation depended on ever newer holes, and the leaf asked only for those. Once a base hole is 24 frames old, a relay
now asks for as many of its oldest holes instead, and the code ends where the request does. Both seeds keep the promise. Always asking for the oldest was
a little better for them (2.62 s against 2.92 on the first), but took harbor-district in rain from 3.44 to 2.99 Mbps in one run. Upper layers were not tried.

One case stays open. If links turn 15 to 20% lossy while the controllers have no majority, a base layer with no spare slot cannot carry its repairs (lossy
swarm 620033 and 620123). Only a new plan helps, but the audit excuses only relays that the running plan does not reach, so it calls these breaches.

## Not tried

- A radio could repeat its last packet in an idle slot. That would square the loss with no delay and no work for the relay.
- A relay could hold back a layer that keeps breaking. That would bound its viewers' switches on a bad link, and lower their rate.
