# An hour of faults, on 6ef35f1e

This is the account of the tester that ran it, a model that wrote none of the code. Its scripts are in [the testers' patch](paths/testers-scripts.patch). It found F700 and W701.

`long.py OUT 3700`, judged by `nightcheck.py OUT --air --plant` (checked.txt) and `figures.py OUT` (figures.txt). load.py and rig.py are an earlier tester's.
3,700 s by the wall and 3,553 s of air. old-town-fair (60 relays, links losing up to 15%) with a second gateway, 3 controllers, 2 head-ends, `run --state`, replayed video.
552 faults: relays, gateways, links, bursts, cables, leader, majority, 14 each of kept, old and empty disks, head-ends, hand-overs, viewer servers, hub, shard, front. An old disk is an earlier copy of `salvage` and `mark`.
About 400 orders, 6,248 asks, 9,064 streams over /watch and the WebSocket (4.5 million pictures), one HLS client (3,528 segments, fetched and not decoded), 9,851 readings, 2,312 epochs, 65 million transmissions.

**It did not keep real time throughout, mostly by my fault.** The mean was 0.955 and the worst 5 s 0.33; 160 of 739 windows were under 0.98. I ran a second cluster on the same cores at 1,180 to 1,470 s, and F700's script at about 2,500 to 2,700 s and after 3,370 s.
So `audit` rightly says promise 4 is *not shown*, and this run is no proof of it.

By sixth of the run; processes are median MB / descriptors of the largest / how many (python3 is presumably the HLS transcoder):

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| controller | 154/78/18 | 154/78/18 | 154/80/18 | 154/78/18 | 154/80/18 | 155/80/18 |
| etcd | 52/33/3 | 59/33/3 | 53/33/3 | 56/32/3 | 50/33/3 | 54/33/3 |
| head-end | 1264/19/2 | 1258/19/2 | 1281/19/2 | 1270/20/2 | 1203/19/2 | 764/19/2 |
| lanterncast | 352/69/1 | 354/75/1 | 354/72/1 | 354/69/1 | 355/72/1 | 359/73/1 |
| lc controller | 134/10/3 | 134/10/3 | 134/10/3 | 134/10/3 | 134/10/3 | 134/10/3 |
| lc front | 218/9/1 | 230/9/1 | 223/10/1 | 228/9/1 | 230/9/1 | 227/9/1 |
| lc head-end | 534/10/2 | 534/10/2 | 534/10/2 | 534/10/2 | 534/10/2 | 534/10/2 |
| lc hub | 212/17/1 | 218/17/1 | 222/17/1 | 217/17/1 | 216/17/1 | 218/17/1 |
| lc recorder | 300/8/1 | 307/8/1 | 312/8/1 | 298/8/1 | 310/8/1 | 314/8/1 |
| lc relays | 54/71/1 | 54/72/1 | 55/72/1 | 55/70/1 | 55/71/1 | 55/72/1 |
| lc shard | 268/74/1 | 289/75/1 | 296/75/1 | 280/73/1 | 313/74/1 | 285/75/1 |
| lc viewers | 220/161/4 | 247/159/6 | 243/159/5 | 249/160/4 | 248/159/5 | 252/159/6 |
| python3 | 126/3/1 | 126/3/1 | 128/3/1 | 128/3/1 | 126/3/1 | 128/3/1 |
| relay | 54/14/62 | 72/14/63 | 59/14/63 | 69/15/61 | 68/14/62 | 68/14/63 |
| state/controller-0 MB | 128.2 | 128.2 | 128.2 | 128.2 | 128.2 | 128.3 |
| record MB | 30.2 | 87.1 | 135.3 | 196.6 | 251.6 | 311.7 |
| restart to etcd, median/max s | 0.42/0.48 | 0.46/2.88 | 0.76/3.98 | 0.56/1.15 | 0.70/1.68 | 0.57/1.07 |
| empty disk to commit on disk, max s | 0.47 | 0.46 | 3.14 | 0.54 | 1.68 | 0.94 |
| answer to orders, median s | 0.12 | 0.15 | 0.34 | 0.20 | 0.21 | 0.20 |
| answer to asks, median s | 0.02 | 0.02 | 0.05 | 0.04 | 0.04 | 0.03 |
| epoch | 491 | 873 | 1221 | 1635 | 2013 | 2309 |
| mean lowest_mbps | 3.51 | 2.94 | 3.07 | 3.64 | 2.76 | 3.94 |

Descriptors, the store and the time to rejoin stay level; the slowest restarts took 3 to 4 s. Memory is level after the first sixth, but for the conductor (+7 MB). Orders are answered a little later (0.12 s, then 0.20). The record never reached its cap.
Rejoining is measured from outside, as the time until etcd runs and until an empty disk has a commit.

| | Clients | Page, /status, /metrics | audit, report |
|---|---|---|---|
| Longest outage | 2.31 s | 1.74 s | 2.48 s (starvation 2.91) |
| Viewer-hours | 249.2 | | 250.3 |
| Dark access-point seconds | | 9,987 (maintenance 1,346) | 8,892 (maintenance 273); the parts add up |
| Worst served | | 4.79, ap44 | 4.76, ap44 |

Over the first 578 s each of 30 steady viewers' dark time was within 3 s of the audit's. Over the whole run the clients' is 2 to 4 times as much, probably because it is by the wall and counts the slow air.

The checker caught all 17 planted breaches, and five checks caught one planted transmission.
Held: P1 to P6, P15 to P17, P23, P24, P30, P33, P35, P48, P49, P58, P59, P64, P66 to P69, P73, P74, P86, P109, P112, P113, P120, P122, each as far as checked.txt says (its "P88" is really the WebSocket's `granted`).
Not checked by me: P29, P31, P32, P39, P40, P71, P111, and all that needs several machines, sources, standalone relays or damaged disks.

| Flags | What they are |
|---|---|
| P50 (47), P96 (22) | All while I starved the cores |
| `served` against viewers (61) | Those that I read had the right layers, and 44 to 46 pictures in 2 s of wall time |
| P108 (5) | The one spell that I read was "Live" under a second after links turned bad |
| P27 (36) | Those that I read were one hand-over that lost 0.17 s, which P50 allows |
| P68 (4) | My checker is too strict: each roof sent in a rescue only after its `undrain` and the next commit |

## Leads
- The page books five times the audit's `maintenance` darkness, probably for access points moved to a roof that is starting. Its longest outage is under the clients'.
- That hand-over came 1 s after an `apply`; docs/redundancy.md says "without a break".
- 23 s after a break of 0.3 s, the page still says that the link "loses 10% one way" (F700's runs; like W102).
- A drained relay asks only its `next_hop` for repairs (relay.py `_choose_feeders`). Five simulations showed no clear harm.
- `Steadiness.follow` lifts no hold while `is_troubled`, even for a guarantee (read only).
