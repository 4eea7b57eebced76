# Many gateways: what each costs, and what grew with their square

## The problem

[T2056](bugs/bug-T2056-many-gateways.md). The city is metropolis-2k on real links with 400 more gateways and five controllers. It loses 100 roofs and its leader, and the roofs return one by one. At 44872c2e it ran at 0.105 on 24 cores.

All full-size runs here had 24 cores of a machine with a load of about 100 from other work, unless they say otherwise. Each is one run. So the factors are low and noisy, and the counts are the better evidence.

| At 44872c2e, for G gateways | Grows as |
|---|---|
| Every node walked every view for every peer at each beat, 33 times a second. Each view went to every peer, and came back. | G² in each head-end and controller, and in all gateways together |
| Each gateway's order held the whole feed, and the hub sent all orders to every shard and the recorder. | G × shards |
| Each gateway was a ward. A page repeats its rim, so the table had 7,814 rows for 2,000 relays, and a flood can tell only 63 wards apart. | Each relay passed on half of every table |
| A gateway that booted behind the newest epoch was sent the table afresh, through all gateways. | G² when they boot together |
| With two head-ends, the approved epoch was found by trying each grant against all the others. | G² in each frame |
| Each gateway was woken by its feed and by its radio in every frame, and by its beat in every third. It sent six copies of a report every fourth frame and with each new fact. | G |
| Each gateway replayed all its facts every second, and redialled a dead node 20 times a second. | G |

## What was changed

| Change | What it gains by itself |
|---|---|
| A view goes only to a peer with no working cable to its node, and never back. A gateway is told of other gateways only if they are go-betweens. Once it is on the air, it is not told when one comes. | A beat with no news does nothing for each pair. A gateway that joins causes no message to or from any other. The last two steps took the worst 5 s from 0.6 or 0.7 to 0.85, but later runs under more load were as low as 0.58. |
| One feed holds up to four frames (`messages/cadence.py`), and the gateway naps between feeds. It learns when to wake from the feeds that it finds and misses. | 25 feeds a second for 100. In simulation a sender wakes 28 times a second for 100. |
| It reads its cables as its radio wakes it, and stays out of its event loop while they are idle. | No wake for feeds or beats, which had been 133 a second. The loop had been about a fifth of what was left. |
| A gateway that passes no video on naps like any listener, for up to 14 frames. Half of the 400 are such. | The city woke about 255 relays in a frame, for 305. |
| It reports with every third feed, and at once only for an alert, a want of rows or a late feed. Old facts are replayed every 4 s, or within 1 s of a new connection. | About 9 reports a second for 25 and more, and a quarter of the replayed facts. |
| Any message counts as a beat on its cables, which otherwise beat every 0.15 s. | Between machines a controller handles 15 messages a second for each gateway, for over 90. This is counted in a test, and was not timed. |
| A batch holds each run of video and each piece of a table once (`air/repeats.py`). | A batch of 402 gateways' orders is 0.2 MB for 7.8. |
| Nor does it hold a packet that an earlier batch has brought. | Idle gateways' naps had raised the hub from 0.27 to 0.45 of a core. This took it back to 0.31. |
| A thread writes the feed to all the gateways on the head-end's machine, in one native call. | The head-end's frame with a feed took 7.6 ms for 15.4, and its mean frame 5.8 for 6.8. |
| Neighbouring gateways share wards of up to 50 relays. | See below. |
| Gateways that boot together share one copy of the table. | 94 pieces in 0.01 s, for 3,180 in 1.4 s. |
| The head-end reads all gateways once a frame, packs a feed once, skips the steering of a line that takes everything, and hands its watch a frame's reports in one message. | Not measured apart. Its main thread takes about 0.4 of a core. |
| Gateways take turns to redial, every 3 s, and learn of a node's return from whoever finds it first. | A sixtieth of the tries. |
| With two head-ends, near gateways are sent every other claim, and each epoch is tried once. | Half of the claims and grants. |
| A dialler that finds the port open looks for the Unix socket again. | Some cables within the machine had used TLS and parity for good, since both doors opened between its two tries. |

A gateway's stamp is up to three frames older before the next comes, so leases are three frames longer. Its silence counts after 0.48 s, and a cut of its cable is noticed after 0.3 s. They were 0.16 and 0.09 s, and still are among up to 16 gateways.

All gateways give one feed's stamp the same pulse. With each its own, the last to wake would seem the nearest to every relay, and next hops would follow two trees at once. For the same reason the feeds are not spread over the four frames, though that would smooth the load. I reasoned this out, and did not try it.

## Wards

With the air near real time, promise 4 broke in all four runs, for 3.5 to 3.9 s at the same few roofs. A gateway had returned beside them and had been given one slot. It filled that with pieces of tables for 1.2 s, since a flood never waits.

These are means over 30 epochs of one of those runs, replayed through the head-end's dispatch.

| Most relays in a shared ward | Wards | Rows in the table | Pieces for an epoch, and those that a relay passes on | The same for a gateway that boots |
|---|---|---|---|---|
| None is shared | 402 | 7,814 | 23.2, 11.6 | 25.4, 6.1 |
| **50** | 51 | 3,361 | 9.9, 4.7 | 7.6, 1.3 |
| 100 | 26 | 2,802 | 8.4, 4.9 | 9.1, 2.3 |
| 200 | 13 | 2,471 | 7.4, 5.4 | 13.3, 6.1 |
| 400 | 7 | 2,278 | 6.9, 5.8 | 16.9, 11.8 |

The best is about as many wards as a flood can tell apart. In the next run the longest starvation was 1.9 s, and the worst-served rate 2.55 Mbps for 1.89.

A relay's ward is in its site file. So a network that 0.5.0 set up keeps a ward for each gateway, and only one that is set up in a new folder shares them.

## What failed

- **Bundles on every line.** I ran the head-end's stories with every feed bundled. Thin lines then stayed at the base layer where they had carried three, and a line that wandered cost too many changes. Their steering needs a report every four frames. So a line that is thin, far or unsteady is fed in every frame, as before. Three of 76 stories still differ with that, since trouble is first seen later:
  a line that falls at once from 100 to 0.55 Mbps darkens its viewers for 0.9 s, a standby 0.24 s away has only the base layer 4 s after its takeover, and leases shrink later once it has gone. No promise breaks in them.
- **The first launch with naps** died of a batch of over 16 MB. I blamed pieces that were repeated within a bundle, fixed that, and it died again. The cause was the table that each gateway was sent for itself.
- **Telling no gateway when another goes.** One server could name a gateway as a go-between, and another keep quiet about its death. All the gateways then kept a route to a dead controller, in 20 of 150 random orders of noticing. One run in which relays took 12 cores for 7 after the kill was probably this. Losses are now always told.
- **Sending no view to a peer that hears its node** took a beat longer to find the way round for a head-end that restarts behind a cut. A new cable is now told all the views of those that are no gateways.

## Behaviour

`compare` played lantern-bay on real links with 150 more gateways, a lost district and its return, on seeds 601 to 612. The other side was the same code with no bundling and no shared wards. All 24 runs kept their promises.

| | Without | With | Difference, with its 95% interval |
|---|---|---|---|
| Worst-served Mbps | 2.27 | 2.51 | +0.24 ± 0.26 |
| Base-only share, % | 0.41 | 0.35 | -0.06 ± 0.03 |
| Longest starvation, s | 1.11 | 1.08 | -0.02 ± 0.09 |
| A raise's wait at p99, s | 7.8 | 9.3 | +1.5 ± 1.9 |
| CPU of the simulation, s | 83 | 64 | -19 ± 3 |

With few gateways, the three `standby` runs of `benchmarks.same_records` were the same before and after the bundling, the batches and the head-end's changes. I did not run the other 19, nor any after the later changes.

A gateway holds 8 MB, which is about twice an ordinary relay's, so 400 add about 1.6 GB. All 2,000 relays have attached after 8 s, and the run counts 23 s after its launch, for 41.

## What stands in the way

1. **Real time is [not sure](where-the-time-goes.md).** On the busy machine the last full run took 50.5 s for 46.2, and 0.71 in its worst 5 s, on 16.4 cores of 24. The hub waited 21.9 s for orders, 10.5 for borders and 7.6 for the head-end. Relays waited for cores that other work had, so this says little of a quiet machine.
   The only quiet runs that I saw were of 149aefdf, before shared wards, idle naps, the sending thread and most of the cheaper reports and views. They ran at 0.50 to 0.59, and waited for the head-end.
2. **One frame in four wakes about 200 gateways.** A shard asks for the next frame's orders only once it has all of this one's, so the slowest relay of each frame counts. The last shard had its orders 16 ms late in a typical frame.
3. **Returning roofs.** The worst 5 s are always those in which they return, when two or three epochs run in each second.
4. **A real head-end seals and codes each gateway's feed by itself**, on its main thread. The sending thread helps only gateways on its own machine. I did not measure 400 gateways behind real cables, and expect that thread to be too slow for them.
5. **A thin, far or unsteady line costs what it did**, so hundreds of such lines would swamp the head-end.
6. **Two head-ends** keep idle gateways from napping, since they must answer claims. One run of 23 s with two took 31.4 s on 23 cores, and the hub waited 19 s of that for the active head-end, which still sends each claim and reads each grant by itself.
