# Y4: heavy bursts on every link keep deep access points dark

**Found by** the project's own sweeps. [Heavy bursts](../heavy-bursts.md) has the earlier attempts. [F5](bug-F5-no-room-for-repairs.md) and [F9](bug-F9-signs-that-bursts-give.md) have the rest.

**How it showed.** At 20% in bursts of 100 ms, a bare row of 8 hops was dark for over 3 s in about half of all runs, and one of 20 hops for up to 11 s.

## Causes

For each break I took the late packet, and put every frame of its wait at every hop down to a state. In a row of 20, the link was blocked for 260 frames, and for 289 it was clear while the sender had the packet and idle slots.
Relays take longer to ask and answer than a burst lasts. With that mended, the same trace showed three more causes.

| Cause | Change | 20 hops for 12 s: runs with an outage of over 3 s |
|---|---|---|
| Relays ask and answer too slowly | A radio says in each frame which base packets it lacks, and a neighbour's radio resends them (mac/resends.py) | 4 of 4, of at most 5 s |
| The burst's packets made a short queue, which was shed as late, keyframe and all | A sender with spare slots sheds no base under loss | 3 of 10 |
| A burst took a table's flood, and fetching it took 15 to 25 frames a hop. A relay could miss a whole epoch | The same note names the first chunk that is lacking | 0 of 10 |
| Packets that came while a relay had no row were never queued | A radio keeps all that it has had, sent or not | 0 of 5, with a quarter less darkness |

The listener speaks, so a resend happens only on a clear link and only where no other neighbour has filled the hole. Blind resends and rewinds had neither property, which is likely why they cost cities so much.

## Result

All simulated, for 30 s at 20% in 100 ms.

| Mesh | Longest outage before, s | After, on other seeds | Dark access-point seconds |
|---|---|---|---|
| 8 hops | 2.8 to 3.7 | 0 to 0.9 | 44 to 63, now 0 or 1 |
| 20 hops | 8.2 to 10.9 | 1.1 to 2.99 | 348 to 380, now 20 to 46 |
| old-town | not run | 0, with no rule broken (two seeds) | |

Eighty fresh seeds of the lossy swarm are clean, as they were before. The margin at 20 hops is thin, so some seed will break the 3 s there. No city of over 60 relays was run at 20% in bursts.

**Cost.** A note of 16 bytes a frame under loss, and a new field in the radio's order. Rates under random loss of 3, 6 and 20% did not move, nor did the simulator's CPU time by more than its noise.

## What did not help

- A lease 0.4 or 0.7 s longer from the first burst gave 2 and 5 long outages in ten runs, against 3. With floods resent it gave 2, against 0.
- When every listener's radio asked, a hub of 40 leaves at 3% fell from 1.5 to 1.2 Mbps, since plain resends cost more than codes. So a listener's asks only once its base is 0.3 s behind. At 0.45 s, a city's leaves were dark more often.

## What no system can do

Give a bare row unlimited airtime, no control and instant pictures. A packet then leaves each hop as soon as the link is clear, and is missing if that takes over 1 s in all. Three such breaks in a minute, each over 3 s
after the last, force either an outage of over 3 s or five layer changes. With bursts drawn as the air draws them, in 200 minutes:

| Hops | 12 | 20 | 25 | 30 | 40 |
|---|---|---|---|---|---|
| Minutes with three such breaks, at 15% | 0 | 0 | 1% | 9% | 90% |
| At 20% | 0 | 17% | 76% | 99% | all |

The product breaks the four changes a minute in every run at 20 hops and 20%, so it is still short of that limit: a keyframe takes 0.2 s to leave the gateway, and a lease runs out after 0.6 s.

**Tests.** tests/air/test_resends.py, and `test_y4_...` in tests/simulation/test_heavy_loss.py, which failed without the fix. An expected failure there holds the changes at 20 hops.

## Can the count hold by construction?

No. Every breach in about 45 further runs was in a bare row, at a relay whose base broke. Five runs of generated cities at 5 to 20% had none, and nor had six rows with bursts only on the first link.
A break is two changes, so three in a minute pass the limit whatever else the relay does, unless it stays dark, which promise 4 forbids. It can only leave room for one break or two, by giving up its upper layers beforehand.

Most of those breaches had one break or two, after rises that had lasted a second or two. Two ways to leave room were tried, in the simulator.

| | Before | Keep two changes back among all bursts, and four after a break | Keep two for 10 s after a close call, and four after a second (undone) |
|---|---|---|---|
| Six rows that broke the limit | 6 | 2 | 4 |
| Old-town at 3%, Mbps in three seeds | 3.8, 4.4, 4.4 | 2.6, 3.8, 3.1 | 3.8, 4.4, 4.4 |
| Old-town at 10% | 1.5 | 1.3 | 1.5 |
| 60 relays at 5% | 2.5 | 1.1 | 2.5 |
| 8 hops at 5% | 2.0 | 1.3 | 2.0 |

The first holds for any minute with one break, but costs cities up to half their rate where they kept the limit anyway, and still does not close the bug. The second cost them nothing in these runs, since their base is hardly ever delayed.
A picture that comes too late counts as a close call, and one that never comes does not, since that may be a failure.

The gain is small. Of 20 rows of 8 to 20 hops at 10 to 20% on new seeds, four broke the limit before and three after. Counting late pictures then mended one of those three, which is no independent test.
Worst-served rates in those rows fell by at most 0.04 Mbps, from about 0.43. Old-town's leaf behind bursts of 300 ms pays more: in three seeds 0.89, 1.24 and 1.47 Mbps became 0.71, 0.92 and 1.47.
A tester then found that the second held layers back after one short failure ([F44](bug-F44-a-failure-taken-for-close-calls.md)), and it was undone.

## What it and F9's fix cost the whole city

lantern-bay with real processes on 32 cores, 3d72930 and dbbd3e8 in turn, three runs each. The second has the other fixes between them too, but not F25's.

| | Worst-served Mbps | Longest outage, s | Factor | Cores | Kept four changes a minute |
|---|---|---|---|---|---|
| Festival, before | 4.98, 4.99, 4.96 | 0.42, 0.54, 0.37 | 0.999 or more | 9.8, 9.8, 9.8 | 3 of 3 |
| Festival, after | 4.97, 4.94, 5.00 | 0.41, 0.43, 0.40 | 0.998 or more | 10.4, 9.7, 10.2 | 3 of 3 |
| 25 s of 5% in bursts of 100 ms, before | 1.18, 1.27, 1.11 | 0.73, 1.64, 1.47 | 0.92, 0.89, 0.95 | 19.1, 18.5, 18.9 | 0 of 3 |
| The same, after | 0.89, 1.00, 0.86 | 0.83, 1.00, 1.16 | 0.94, 0.97, 0.72 | 19.3, 18.2, 21.0 | 2 of 3 |

No run under bursts kept real time, so their timings do not count.

## With a playout delay

It stayed, in another form. A row of 20 hops was simulated for 30 s at 20% in bursts of 100 ms, in eight seeds. Six had a starvation of over 3 s, and of up to 6.9 s. The longest outage was 0 to 3.4 s, the worst-served rate 0.47 to 0.94 Mbps, and the most layer changes 10 to 22.

**The cause was the lost tail.** After a burst a sender catches up at its full rate, so a second of video crosses the next link in about one burst's time, and can be lost whole. The child then sees no hole until the next packet comes,
and deep in a row that is after the next stall. In a trace one hop stood still for 2 s beside a parent with idle slots. So a stalled layer's newest packet is now sent again every five frames, as QUIC probes for a lost tail.

| Seed 23 | Longest starvation, s | Worst-served Mbps | Rescues |
|---|---|---|---|
| Before | 5.56 | 0.57 | 7 |
| My first guess: a lease 0.8 s longer | 5.45 | 0.75 | 4 |
| My second: no rescue | 5.39 | 1.34 | 0 |
| Probes | 1.05 | 1.92 | 0 |
