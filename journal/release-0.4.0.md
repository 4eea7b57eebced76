# What 0.4.0 gained, and what it cost

docs/benchmarks.md gives each figure once. This entry has the commits, the worse runs and the earlier builds. Bold figures missed a target.

## The release's figures

## Checked as a user

A model did these on three cores of a busy machine, with the source of 7de563e.

| Check | Result |
|---|---|
| `make demo` in a fresh clone, with an empty cache | 67 s to install and 113 s to the first video, of which 89 were compiling. 40 relays, 79 links that lose 5% or more, and every promise kept. |
| A wheel, and an install from a git URL, each with nothing on `PATH` and an empty home | Both fetched etcd and played a festival to its end, of 60 and of 260 relays, with no breach. Other work shared their cores and they ran at 0.58 and 0.32 of real time, so promise 4 was not shown. |
| Two simulated and two real records from each of 39daf4a, 3cb89ac and 84ce0e3 | All twelve open whole, with a delay of 1 s. 0.3.0's give every figure unchanged. In the older ones a failure's `outage_s`, `relays_changed` and dark time can differ, as 0.3.0's changelog says. |
| A store folder and a cluster folder from each | The next run goes on from the last epoch. 0.1.0's `node` kept no store without `--state`, so that cluster began at epoch 1. |
| 0.3.0's commands with `--json`, its Python names and signatures, and its routes | Nothing has gone but `dark` and `rows_changed` in `explain`, for which the changelog gives the step. |
| 443 variants of nine maps, as spreadsheets and people save them | None that kept its meaning was read differently. Those with an ambiguous or malformed value were refused with the cause. In the spoilt cells that were looked at, the notes named the row. |

`benchmarks.long_audit` had stopped working when `served` gained a column, and nothing had noticed. It is mended.

## Earlier builds of 0.4.0

These stood in the manual at 7de563e. Timings are from a quiet 32-core EPYC unless it says otherwise.

### The whole city, with real processes

`python -m benchmarks.festival [--scenario FILE] [--cores N]` runs lantern-bay with live encoding and a full record. Unless its row says otherwise, every run kept all four promises, and was ready about 18 s after launch, once compiled.

| Run | Worst-served Mbps | Worst 5 s | Longest outage, s | Factor | Cores | PSS, GB |
|---|---|---|---|---|---|---|
| Festival on 6 cores (c4d6144) | 5.18 | 4.49 | 0.68 | 0.995 | 4.5 | 6.5 |
| The same on 8 cores, with `--watched 2400` (9b854f2) | 5.09 | 4.53 | 0.64 | 0.995 | 6.7 | 7.0 |
| lantern-bay-real's festival on 16 cores, with `--watched 100` (28de624) | **2.22** | **0.40** | 1.17 | 0.981 | 9.7 | 7.5 |
| metropolis-2k's festival on 16 cores (9b854f2) | 5.34 | 4.57 | 0.55 | 0.989 | 11.2 | 13.0 |
| The same on fair links and 32 cores (9b854f2) | **3.61** | 1.50 | 1.03 | 0.99 | 13.0 | 15.9 |
| metropolis-4k's festival (c4d6144) | 5.17 | 4.47 | 0.70 | 0.989 | 18.7 | 25.2 |

These are one run each. Real viewers ask for every layer. Of the 2,400, those whose relay stayed up froze for at most 0.25 s. The 100 missed no picture and never froze, had their first picture in 0.02 s, and counted a median of 6 layer changes a minute, and at most 12.

### 100,000 viewers

This is one run of metropolis-2k's festival on fair links (36592e8), on 21 virtual machines, by the method below. The viewers ran on the sixteen relay machines, of 8 cores each.
99% had a picture in 0.13 s, and of 1 TB no copies differed.

| Cut off without warning | Longest freeze for those with a path, s | Also |
|---|---|---|
| A relay machine | 0.93 | |
| Then the air's machine | 0.94 | The air then averaged **0.8** of real time, so video came too slowly. |

Before either fault the air fell to about **0.8** for some seconds, and caught up.

### Lossy links

Each figure is one run of `lanterncast simulate MESH --scenario FILE`, at the default delay. In a *fair* or *real* city every link has its own loss from the start, and the festival's
faults come with drifting loss, bursts and squalls. *Real* is the worse weather.

| Festival | Worst-served Mbps | An earlier build, in a weather that played no part in the design | Aim |
|---|---|---|---|
| lantern-bay-fair | 4.47 | 4.43 | 3.9 |
| lantern-bay-real | 2.58 | 2.72; 2.70 with one-way loss | 2.3 |
| old-town-fair | 4.45 | 4.85; 4.73 with one-way loss | 4.4 |
| old-town-real | 3.49 | 3.46; 3.39 with one-way loss | 3.2 |

lantern-bay's worst 5 s have little more than the base layer. It makes **43** plans a minute on fair links, and **29** on real ones. Simulating either on one core of a shared machine takes about 230 s.
Builds that differ in details differ by up to 0.6 Mbps, and in its hardest weather old-town-real has had **2.3** to **3.0**.

| Loss on every link | Worst-served Mbps | Aim |
|---|---|---|
| lantern-bay, 6, 10 and 20% | 5.20, 5.20, 4.18 | 5.0, 4.5, 3.6 |
| The same in bursts of 50 ms | 4.72, **3.54**, **1.86** | 4.1, 3.7, 2.2 |
| old-town, 10 and 20% in bursts of 100 ms | 4.56, 3.62 | 4.2, 3.3 |
| three-hubs, 20% | 6.00 | |

| `--delay`, s | 0.5 | 1 | 1.5 | 2.5 | 4 |
|---|---|---|---|---|---|
| old-town-real's festival, Mbps | 0.98, and **promise 4 breaks** | 3.26 | 3.42 | 3.49 | 3.51 |

`python -m benchmarks.loss_sweep CITY ...` measures such points for any city, and `python -m benchmarks.lossy_links` measures repair alone, with the plan held still.

### Failures

`python -m benchmarks.disasters --seed 9400000 --runs 16` simulates cities of 300 to 900 relays in six shapes. With `--radios --seed 9401000` it also draws other frames, slots, guards, layers and clocks.
A run ends 4.5 s after its last fault, which can cut a longer outage short.

| Kind | Runs | Broke a promise | Longest outage or starvation, median / most, s |
|---|---|---|---|
| `reboot`: everything at once, often with more failures | 16 | 0 | 1.35 / 1.87 |
| `blip`: every relay | 16 | 0 | 1.09 / 1.81 |
| `loss`: 10 to 50%, then a mass failure | 16 | 0 | 0.96 / 1.67 |
| `mass`: one to three mass failures | 16 | 0 | 1.32 / 2.32 |

With `--radios`, **5** of 64 broke promise 4 at 4dab5fa, with outages of up to 5.48 s. `plan` warns of all five. Three have frames of 20 ms and over 30 hops, and two have crowded frames.

`python -m benchmarks.local_failures` kills 1 to 12% of a city. Six runs on clean links, from seed 801, had at most 1 bystander, and nobody lost the base layer. Three of them killed 12%.
At 06db1a4, a ring on lossy links ran the rescue and had **106**. Killing 40 of metropolis-4k's relays has no bystander.

One simulation of lantern-bay's storm gave **4.49** Mbps, with an outage of **1.59** s and no rescue.

#### Known breaches

These break promise 4. Known issues has the rest. `plan` and `run` warn of the first kind, and of most cases of the second.

| Case | Breach | Cause |
|---|---|---|
| A reboot or a mass failure, where a path has over 60 hops, or 30 with frames of 20 ms | Outages of up to 5.8 s | The head-end waits out a long lease, and after a reboot the time crosses hop by hop. |
| A disaster in a frame too crowded for every relay's rescue slot | Starvation of up to 6.6 s | Relays without one wait for a repair. |
| A delay of 0.5 or 1 s, on 12 such hops | Outages of 7.5 and 3.2 s | The same. |
| A gateway, one of two head-ends and most controllers are lost together | The stream waits for a majority. | Going on could break promise 2. |
| Each head-end in turn is lost within 0.13 s of taking over | No video while that lasts | Neither has time to make a picture. |
| Hundreds of relays restart on a machine far too small for them (0.3.0) | 6.5 s with 381 relays on 5 cores, at a factor of 0.47 | Their processes start slowly while the air goes on. |

### Repair in windows

`python -m benchmarks.trunk_failures MESH --seed 2` kills 40 trunks, each alone, on a shared machine. Pairs are the median and the most. The time leaves out the store's write.

| City | Repairs that keep the ladder | Repair, ms | Rows | With the win-back | With the reserve |
|---|---|---|---|---|---|
| metropolis-4k | 38 | 89, **213** | **43**, 111 | **46, 189** | **54, 189** |
| lantern-bay | 14 | 21, 183 | 12, 89 | **101, 435** | **101, 435** |

In one simulation of metropolis-4k with a death every 1.5 s, the worst-served rate stays at 5.20 Mbps. With `--in-turn --failures 20`, its tree grows from 45 hops to at most **75**.

### Large and growing cities

`python -m benchmarks.tables` simulates the launch of generated cities with a gateway for each 1,000 relays, once each.

| Relays | Most rows in one relay | Frames for which a change of every row delays a switch | All have their page, s | Rescues |
|---|---|---|---|---|
| 1,000 | 98 | 14 | 0.97 | 0 |
| 4,000 | 137 | **39** | 1.11 | 0 |
| 10,000 | 135 | **51** | 1.30 | 0 |

`python -m benchmarks.room --seed 1 MESH` adds random roofs to an installation. In twelve cities from three-roofs to metropolis-4k, 100 of 100 fit, the rescue reaches them all, and every row of ten fits.

`python -m benchmarks.large_simulation --seconds 12` simulates a festival of 10,000 relays. In one run on 6 shared cores, each second of air took **11.2** s to play and 6.2 s to audit, in 5.8 GB. The worst-served rate was 4.78 Mbps.

`python -m benchmarks.wakes` replays a calm city's inboxes to 900 relay processes. lantern-bay has 68 wakes a frame.

### Maintenance and guarantees

| Measure | Result | Command |
|---|---|---|
| Draining the busiest relay, until it is safe to switch off | 0.31 to 0.36 s on old-town and 0.45 s on lantern-bay, with no outage | `simulate`, with `drain` events |
| Ten new roofs, links or gateways during lantern-bay's festival, in two simulations | Each was in force within 1.0 s, and each roof had video within 0.8 s of being switched on. The worst-served rate of the access points that were there from launch was 5.00 and 4.88 Mbps, against 5.16 on the second run's final mesh. With the new ones it was 4.25 and 4.66, leaving out the last one or two, which had under 10 s. | `benchmarks.growth`, seeds 0 and 2 |
| A live guarantee of 6 Mbps on lantern-bay | At viewers after 3.1 s, of which 2.5 are the delay | `simulate`, with `guarantee` events |
| What one such guarantee costs the others | Their lowest rate, which leaves out no access point, falls from 5.2 to 3.6 Mbps, and their mean from 5.8 to 5.5 | `plan --seconds 4` |
| Ten changes in a minute of the same festival, two of them removals, in one simulation | **4.77** Mbps, against 5.06 on the final mesh. Without the new access points it is 4.91. | `python -m benchmarks.changes --simulate` |
| A drain on old-town with real processes, until it is safe | 0.86 s by `/actions`, 0.46 s by the command and 0.89 s on the page | `python -m benchmarks.maintenance` |
| In the same run: a guarantee on the air; a new access point's first video; a dry run | 0.46 s; 0.24 s; 4.7 s | The same |

### Without the emulator

`python -m benchmarks.field_slots` runs the trial for 30 s with shorter slots. Each row is three runs side by side, on 8 cores each of a 32-core EPYC virtual machine. None had an overlap.
Packets were late mostly when the host took the cores away. 421 µs is the shortest slot that `setup` accepts for this mesh.

| Slot, µs | Core-seconds that the host took | Packets dropped as late | ffplay's longest pause, s | Least gap, µs |
|---|---|---|---|---|
| 1,000 | 201 | 22 to 23% | 0.80 to 1.41 | 659 |
| 800 | 81 | 13 to 15% | 0.15 to 0.34 | 474 |
| 625 | 26 | 6 to 8% | 0.08 to 0.20 | 383 |
| 500 | 106 | 18% | 0.47 to 1.16 | 260 |
| 421 | 35 | 8% | 0.14 to 0.31 | 128 |

In one run of `python -m benchmarks.field_faults`, none of 131,256 packets overlapped. ffplay paused for at most 1.11 s when the leader, a head-end, the gateway or three relays restarted, and 0.08 s when wall clocks stepped by an hour.
A change of key cost 1.42 s, restarting 11 relays at once 5.05 s, and restarting the only gateway with its clock 2 ms wrong 4.56 s.

### Advice

`lanterncast advise MESH --json`, one run each, on 3 cores of a shared machine. *Cut off* counts the access points that the worst single failure leaves unreachable.

| Mesh | Relays | Seconds | Best advice |
|---|---|---|---|
| leipzig, `--price mend=1 --budget 2` | 102 | 6 | Two mends make 29 more access points reachable. |
| nycmesh, `--budget 3` | 954 | 22 | One new link leaves 440 cut off, against 1,084. |
| lantern-bay | 900 | 22 | A second gateway leaves 4 cut off, against 2,394. |
| metropolis-2k, `--top 5` | 2,000 | 37 | One new roof leaves 2 cut off, against 7. |

### Players and the operator's page

Each ran once, on three cores of an overloaded machine.

| Command | Result |
|---|---|
| `python benchmarks/festival.py --watched 160`, on old-town in fair and in worse weather | Real viewers that stay reachable count at most 8 and 3 layer changes in 30 s, miss no picture, and have their first within 0.63 s. The air ran at **0.62** of real time, so rate and freezes are not shown. |
| `python -m benchmarks.players` | In the page, ffplay, mpv and VLC, sound is within 32 ms of the picture. While a restarted relay eases back it is within 41 ms, none pauses, and no silence exceeds 30 ms. |
| `python -m benchmarks.operator_page 4000` | With 100,000 staged viewers in the weather, the page's thread takes **0.35** cores, or 0.48 with a browser. The map comes in 4.9 s, a redraw takes 127 ms, and a zoom 17 ms a frame. |

### Missed targets

| Target | Cause |
|---|---|
| On bad nights 0.92 of hindsight, never under 0.80, and 0.45 in the worst 5 s | Rescues cost about 4% of a night, the base layer after trunk failures 3%, and thin ladders 3%. |
| In every storm 4.6 Mbps | A repair waits for a report, a lease and a keyframe, and a thinned plan has no room for a standby beside every sender. |
| With `--radios`, no breach and a median outage of 1.0 s | Deep paths and crowded frames. |
| Raises served in 2 s on bad nights | The waits include failures, and raises that fit only after a search. |
| 2.2 Mbps in lantern-bay at 20% in bursts | Bursts are priced as a loss of at most 20%, so the ladder is too wide, and listeners' repairs expire. |
| 3.9 Mbps in metropolis-2k on fair links | Not traced. Runs that fell behind real time had 4.0 to 4.7. |
| At most 20 plans a minute in lantern-bay's lossy festivals | Each standing loss that moves on a link in use begins a repair. |
| The city and 40,000 viewers on 10 cores, and 14,000 viewers a core | Together they need at least 12. A viewer's write costs 1.1 to 1.4 times a bare `send`, but a relay's wake 5 to 8 times a bare one (`python -m benchmarks.roofline`). |
| On several machines, a factor of 0.98 throughout and no gap over 0.25 s | The air stands still for 0.3 s before it gives a machine up, and waits for the slowest. A returning crowd shares its link. |
| The far end as x264 at 4.9 Mbps | Between keyframes a viewer of five layers uses only the top two. |

### Bad nights

At 4dab5fa, nights 14, 15, 18 and 21 got 0.99 of the rate of 0.2.0's fresh plans, and the lowest **0.87**. Their worst 5 s got only **0.15**, at relays that had lately restarted, and raises took **4.5 to 15.7 s** at p99.
