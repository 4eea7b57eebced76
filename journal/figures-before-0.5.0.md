# Figures from before 0.5.0

This is docs/benchmarks.md as it stood at 24be7714, while 0.5.0 was being made. Most of its figures are of 0.3.0 and 0.4.0. [The manual](../docs/benchmarks.md) has those of the release.

Figures marked *0.3.0* were taken before the present transport and its playout delay, and have not been taken again. Those that name no commit are from that release's first build (04ff03f),
except nights 1 to 12, the store's checks and the long audit, which are from later ones. Those marked † were taken earlier still. [The journal](release-0.3.0.md) has the commits.
Timings on one machine are from a 32-core AMD EPYC that ran nothing else, unless it is called *shared*.
A timing counts only if the *factor* (air seconds per wall second, over the worst 5 s) is at least 0.98. **Bold** figures miss a target.
nycmesh and leipzig (real community meshes), metro (9,000 synthetic relays), metropolis-2k, three-hubs, quiet-district, the *fair* and *real* cities and the video clips are not in the repository.

## The whole city, with real processes

`python -m benchmarks.festival [--scenario FILE] [--cores N]` runs lantern-bay with live encoding and a full record. Unless its row says otherwise, every run kept all four promises, and was ready about 18 s after launch, once compiled.

| Run | Worst-served Mbps | Worst 5 s | Longest outage, s | Factor | Cores | PSS, GB |
|---|---|---|---|---|---|---|
| Festival (46d130b) | 5.17, 5.03, 5.19 | 4.31, 3.72, 4.31 | 0.86 | 0.999 | 7.5–7.8 | 7.5–8.3 |
| Storm (46d130b) | 4.87, **4.34**, **4.55** | **0.32, 0.28, 0.42** | 1.52, 1.53, 1.71 | 0.994–0.997 | 9.4–9.7 | 8.0–8.7 |
| Festival on 6 cores (c4d6144) | 5.18 | 4.49 | 0.68 | 0.995 | 4.5 | 6.5 |
| The same on 8 cores, with `--watched 2400` (9b854f2) | 5.09 | 4.53 | 0.64 | 0.995 | 6.7 | 7.0 |
| [lantern-bay-real](#lossy-links)'s festival (36b83a23) | **2.54, 2.86, 2.72** | **0.43, 0.62, 0.40** | 1.08, 1.15, 0.88 | 0.997–0.999 | 9.3–10.8 | |
| The same on 16 cores, with `--watched 100` (28de624) | **2.22** | **0.40** | 1.17 | 0.981 | 9.7 | 7.5 |
| metropolis-2k's festival on 16 cores (9b854f2) | 5.34 | 4.57 | 0.55 | 0.989 | 11.2 | 13.0 |
| The same on fair links and 32 cores (9b854f2) | **3.61** | 1.50 | 1.03 | 0.99 | 13.0 | 15.9 |
| The same on one-way real links and 16 cores, two runs | 3.03, 3.07 | 1.91, 1.55 | 1.08, 0.97 | **0.966, 0.970** | 12.7, 13.3 | 13.8, 14.0 |
| metropolis-4k's festival on one-way real links. Promise 4 is not shown in two, and **broken** in the second. | 2.70, 2.78, 2.75 | 0.40, 0.49, 1.30 | 1.36, 1.08, 1.14 | **0.76, 0.90, 0.61** | 23.5–25.5 | **26.8–27.2** |
| A rough night of 4,000 relays on masts. Promise 4 is not shown. | 3.72 | 0.38 | 1.59 | **0.61** | 23.8 | **26.9** |
| metropolis-4k's festival on clean links (c4d6144) | 5.17 | 4.47 | 0.70 | 0.989 | 18.7 | 25.2 |
| Calm (0.3.0, fe08ed6) | 5.20, 5.20, 5.17 | 5.20, 5.20, 5.02 | 0 | 0.999 | 9.4–10.0 | 8.3–8.5 |
| 55 scattered relays reboot (0.3.0) | 4.65 | 3.89 | 0.62 | 1.0 | 11.1 | 7.9 |

A row with single figures is one run, and the others are three. Real viewers ask for every layer. Of the 2,400, those whose relay stayed up froze for at most 0.25 s. The 100 missed no picture and never froze, had their first picture in 0.02 s, and counted a median of 6 layer changes a minute, and at most 12.

The three rows that name no commit are of b3e03f7a with the air's raised priority. They had an older EPYC, whose host was busy in every run of 4,000, and their memory is the whole machine's. Their rates leave out at most 8 access points while those were unreachable, or 1,399 on masts. PSS needs `--pss`, which slows the air. [The journal](where-the-time-went-in-0.5.0.md) has them all, and where the time goes.

## Rough nights

`lanterncast compare --nights rough --first-seed 5001 --seeds 60 --method search --out DIR`, and the same with 20 seeds from 5201, simulates [cities of masts, lamp posts and omnis](../docs/simulation.md#nights). These are means with 95% intervals. The rates leave out at most 73 of a city's access points.

| Nights | Broke a promise | Worst-served Mbps | Base-only share, % | A raise's wait at p99, s |
|---|---|---|---|---|
| 80, which were not tuned to | 0 | 4.85 ± 0.31 | **0.59 ± 0.16**, and **3.3** at worst | **5.5 ± 1.4** |

Cities of masts have most of the base-only time. A night's longest outage or starvation is 1.6 s at the median, and 2.46 s at most. None called the rescue.

## Bad nights (0.3.0)

These are simulated cities of 300 to 900 relays, each with a minute of churn, loss and four failures. *Hindsight* is the lowest rate of a fresh plan with no reserve, made for each stretch between two faults. Means are geometric.
`lanterncast compare --nights ordinary --seeds 12 --hindsight --out DIR` runs the same nights. It plans afresh every 5 s and takes arithmetic means, so its figures differ from these.

| Nights | Worst-served Mbps | Hindsight | Share of it | Lowest share | Worst 5 s over hindsight |
|---|---|---|---|---|---|
| 1 to 12 | 4.01 | 4.43 | **0.91** | 0.80 | **0.44** |
| 201 to 212, which played no part in the design, at 04ff03f | 4.01 | 4.44 | **0.90** | 0.84 | **0.37** |
| 201 to 206, at d3d8c0b | 4.17 | 4.85 | **0.86** | **0.62** | **0.41** |

All kept the promises and the limit on unasked changes. Raises are served in 1.0 s at p99 in quiet-district, but in **over 2 s** on 18 of the 24 nights in the first two rows, and in 5 to 21 s on six.
At d3d8c0b they took over 2 s on five nights of six. Night 206 has the lowest share there, by F47. With a draft of that bug's fix it had 0.83; the row was not measured again. The other five have 0.85 to 0.98.

At 4dab5fa, nights 14, 15, 18 and 21 got 0.99 of the rate of 0.2.0's fresh plans, and the lowest **0.87**. Their worst 5 s got only **0.15**, at relays that had lately restarted, and raises took **4.5 to 15.7 s** at p99.

## 100,000 viewers

This is one run of metropolis-2k's festival on fair links (36592e8), on 21 virtual machines, by [the method below](#viewers-and-several-machines-030). The viewers ran on the sixteen relay machines, of 8 cores each.
99% had a picture in 0.13 s, and of 1 TB no copies differed.

| Cut off without warning | Longest freeze for those with a path, s | Also |
|---|---|---|
| A relay machine | 0.93 | |
| Then the air's machine | 0.94 | The air then averaged **0.8** of real time, so video came too slowly. |

Before either fault the air fell to about **0.8** for some seconds, and caught up.

## Viewers and several machines (0.3.0)

`python -m benchmarks.viewers MESH --viewers 40000 --come-back --log` brings viewers of 1 to 5 layers to uneven access points within 10 s, and
`benchmarks/viewer_logs.py` compares every byte. This is lantern-bay with live encoding on 19 virtual machines of uneven speed, 10 ms apart, with packets of 1,500 bytes.
The viewers ran on their relays' twelve machines, and 100 more watched across the network. Freezes are by the viewers' own clocks.

Those machines had 8 cores, and most faults were made once. No promise was broken, and of 5 TB no copies differed.

| Case | Longest freeze, s | Also |
|---|---|---|
| All arrive during the festival | **0.45** | Factor 0.994, and 99% have a picture in 0.17 s. With 4 cores a machine, **0.86 to 0.88** and 1.3 s. |
| Every relay is killed, and restarted 3 s later | 4.3 | 99% are watching 1.5 s after the restart. |
| A relay machine is paused, cut off, stopped or loses power | 0.68, for others who have a path | Factor **0.93 to 0.965** whenever a machine is lost silently. |
| The active head-end is destroyed, loses power, is paused or is cut off | 0.32 to 0.64 | Nobody reconnects. |
| Both head-ends and all controllers restart in turn | 0.36 | Five gaps of up to **0.66** s among the 100 far viewers. |
| All controllers lose power | Under 0.25 | |
| 1% loss and 5 ms of jitter between machines | | Factor 0.985, and none is taken for paused. |
| The radio links lose 2, 5 and 10% | 0.86 | Factors of **0.97, 0.74 and 0.65**. |

| On one machine | Result |
|---|---|
| `python -m benchmarks.viewers_front_port MESH` | 40,000 requests for `/watch` in 10 s: factor 1.0, and 99% answered in 4 ms. |
| The same with `--requests 100000`, and `--paths` for the page, `/status`, `/metrics` and wrong links too † | Factor 0.999. 38% get 503, 0.5% are hung up on, and 99% are answered in 1.6 s. |
| `python -m benchmarks.viewers_one_relay --viewers 300 3000` (46d130b; 4 cores, median of three runs) | **7,000 and 9,000** viewers a core. One run of 3,000 had 47 gaps of over 0.25 s, and the others none. |
| The same with `--stalled 950` † | The stalled viewers cost 24 MB. |
| `python -m benchmarks.viewers_thin_link --mbps 0.6 1.6 3` † | The page is never frozen in 5 minutes. |

## Lossy links

Each figure is one run of `lanterncast simulate MESH --scenario FILE`, at the default delay. In a *fair* or *real* city every link has its own loss from the start, and the festival's
faults come with drifting loss, bursts and squalls. *Real* is the worse weather.

| Festival | Worst-served Mbps | An earlier build, in a weather that played no part in the design | Aim |
|---|---|---|---|
| lantern-bay-fair | 4.70 | 4.43 | 3.9 |
| lantern-bay-real | 2.65 | 2.72; 2.70 with one-way loss | 2.3 |
| old-town-fair | 4.45 | 4.85; 4.73 with one-way loss | 4.4 |
| old-town-real | 3.49 | 3.46; 3.39 with one-way loss | 3.2 |

lantern-bay's worst 5 s have little more than the base layer. It makes **43** plans a minute on fair links, and **41** on real ones. Simulating either on one core of a shared machine takes about 230 s.
Builds that differ in details differ by up to 0.6 Mbps, and in its hardest weather old-town-real has had **2.3** to **3.0**.

| Loss on every link | Worst-served Mbps | Aim |
|---|---|---|
| lantern-bay, 6, 10 and 20% | 5.20, 5.20, 4.18 | 5.0, 4.5, 3.6 |
| The same in bursts of 50 ms | 4.72, **3.54**, **1.88** | 4.1, 3.7, 2.2 |
| old-town, 10 and 20% in bursts of 100 ms | 4.56, 3.62 | 4.2, 3.3 |
| three-hubs, 20% | 6.00 | |

| `--delay`, s | 0.5 | 1 | 1.5 | 2.5 | 4 |
|---|---|---|---|---|---|
| old-town-real's festival, Mbps | 0.98, and **promise 4 breaks** | 3.26 | 3.42 | 3.49 | 3.51 |

The figure for 20% in bursts is the mean of three seeds of 30 s, at 5bc8b1ec.
`python -m benchmarks.loss_sweep CITY ...` measures such points for any city, and `python -m benchmarks.lossy_links` measures repair alone, with the plan held still.

## Failures

`python -m benchmarks.disasters --seed 9400000 --runs 16` simulates cities of 300 to 900 relays in six shapes. With `--radios --seed 9401000` it also draws other frames, slots, guards, layers and clocks.
A run ends 4.5 s and the delay after its last fault, which can cut a longer outage short.

| Kind | Runs | Broke a promise | Longest outage or starvation, median / most, s |
|---|---|---|---|
| `reboot`: everything at once, often with more failures | 16 | 0 | 1.35 / 1.87 |
| `blip`: every relay | 16 | 0 | 1.09 / 1.81 |
| `loss`: 10 to 50%, then a mass failure | 16 | 0 | 0.96 / 1.67 |
| `mass`: one to three mass failures | 16 | 0 | 1.32 / 2.32 |

With `--radios`, **5** of 64 broke promise 4 at 4dab5fa, with outages of up to 5.48 s. `plan` warns of all five. Three have frames of 20 ms and over 30 hops, and two have crowded frames.

`python -m benchmarks.local_failures` kills 1 to 12% of a city. Six runs on clean links, from seed 801, had at most 1 bystander, and nobody lost the base layer. Three of them killed 12%.
At 06db1a4, a ring on lossy links ran the rescue and had **106**. Killing 40 of metropolis-4k's relays has no bystander.

One simulation of lantern-bay's storm (36b22706) gave 4.55 Mbps, with a rescue and an outage of **2.06** s.

The next figures are from 0.3.0.

| Command | Result |
|---|---|
| `python -m benchmarks.single_failures --failures 100` | No bystander, and no outage over 0.92 s. A repair changes a median of 6 rows, and at most **81**. With the search that follows, it is 273 and 461. |
| harbor-district, 40 relays rebooting in turn | No rescue, no bystander, and no outage over 0.63 s. |
| `python -m benchmarks.takeovers MESH --seeds 4 --first-seed 21` (lantern-bay) | The longest gap between pictures is 0.35 s with no fault, 0.37 s in a hand-over and 0.51 to 0.67 s in a takeover. |
| `lanterncast swarm` | 150 runs, all clean. |
| The same with `--lossy --seed 9402000`, on commit d3d8c0b | 100 runs, all clean, with no outage over 1.69 s. |
| The same with `--head-ends 2` | **2** of 300 runs broke promise 4, and none of 100 lossy ones. |
| `python -m tests.outside`: [independent checks](../docs/developing.md#the-outside-checker) | 86 simulated cities, and 11 real ones of 80 to 381 relays, broke no promise. The real ones shared a machine, and **7** ran below 0.98. |
| The same with `--relays 900 --real-time` | No breach in two cities. One kept a factor of 0.996. The one with disasters had **0.72**, so promise 4 is not shown there. |
| `python -m benchmarks.store_faults` (shared) | 1,270 commits in 120 s, none lost or changed, nor in 35 reruns with 42 harmed files. After a power cut, a bare majority commits again in a median of 0.77 s, and at worst 1.1 s. |
| `python -m benchmarks.store_model` | No breach in 1,680,043 states, nor in 32,505 with a changed number of members. |
| `python -m benchmarks.store_witness_model` | No breach in 1,063,775 states with handed-on watermarks and routed questions, nor in 1,122,399 with changed head-ends. |
| `python -m benchmarks.long_audit` (shared; 100 relays) | At 46d130b, an hour's record takes up to 762 MB and 12 s to audit, in three runs. One of 72 hours, with 91,762 epochs in 1.1 GB, took 794 MB and 646 s while the commits were still held in memory. |
| `python -m benchmarks.store_speed --commits 300` (46d130b; 4 cores, three runs) | Median / worst: a commit of 900 rows 15 to 18 / 51 ms, the first after restarting all controllers 0.26 to 0.30 / 0.37 s. |

### Known breaches

These break promise 4. [Known issues](../README.md#known-issues) has the rest. `plan` and `run` warn of the first and third kinds, and of most cases of the second.

| Case | Breach | Cause |
|---|---|---|
| A reboot or a mass failure, where a path has over 60 hops, or 30 with frames of 20 ms | Outages of up to 5.8 s | The head-end waits out a long lease, and after a reboot the time crosses hop by hop. |
| A disaster in a frame too crowded for every relay's rescue slot | Starvation of up to 6.6 s | Relays without one wait for a repair. |
| A delay of 0.5 s, on 13 hops that lose 20% in bursts | Starvation of 15 s, in a simulated minute | The bursts on the path add up to more than the delay. |
| A gateway, one of two head-ends and most controllers are lost together | The stream waits for a majority. | [Going on could break promise 2](../docs/redundancy.md#two-head-ends). |
| Each head-end in turn is lost within 0.13 s of taking over | No video while that lasts | Neither has time to make a picture. |
| Hundreds of relays restart on a machine far too small for them (0.3.0) | 6.5 s with 381 relays on 5 cores, at a factor of 0.47 | Their processes start slowly while the air goes on. |

## Repair in windows

`python -m benchmarks.trunk_failures MESH --seed 2` kills 40 trunks, each alone, on a shared machine. Pairs are the median and the most. The time leaves out the store's write.

| City | Repairs that keep the ladder | Repair, ms | Rows | With the win-back | With the reserve |
|---|---|---|---|---|---|
| metropolis-4k | 38 | 89, **213** | **43**, 111 | **46, 189** | **54, 189** |
| lantern-bay | 14 | 21, 183 | 12, 89 | **101, 435** | **101, 435** |

In one simulation of metropolis-4k with a death every 1.5 s, the worst-served rate stays at 5.20 Mbps. With `--in-turn --failures 20`, its tree grows from 45 hops to at most **75**.

## Large and growing cities

`python -m benchmarks.tables` simulates the launch of generated cities with a gateway for each 1,000 relays, once each.

| Relays | Most rows in one relay | Frames for which a change of every row delays a switch | All have their page, s | Rescues |
|---|---|---|---|---|
| 1,000 | 98 | 14 | 0.97 | 0 |
| 4,000 | 137 | **39** | 1.11 | 0 |
| 10,000 | 135 | **51** | 1.30 | 0 |

`python -m benchmarks.room --seed 1 MESH` adds random roofs to an installation. In twelve cities from three-roofs to metropolis-4k, 100 of 100 fit, the rescue reaches them all, and every row of ten fits.

`python -m benchmarks.large_simulation --seconds 12` simulates a festival of 10,000 relays. In one run on 6 shared cores, each second of air took **11.2** s to play and 6.2 s to audit, in 5.8 GB. The worst-served rate was 4.78 Mbps.

`python -m benchmarks.wakes` replays a calm city's inboxes to 900 relay processes. lantern-bay has 68 wakes a frame.

## The planner

`lanterncast plan MESH --seconds 10` gives the floor. `python -m benchmarks.planner MESH --no-reserve --whole-layers --short-cycle`
gives how many access points are short of the next whole layer. Both ran on 4 shared cores: the first three times at 46d130b, with equal results, and the second once, in 0.3.0.

| Mesh | Floor, Mbps | Short, with whole layers |
|---|---|---|
| old-town | 5.6 | 2 |
| harbor-district | 5.6 | 19 |
| lantern-bay | 5.2 | 136 |
| lantern-bay-tight | 3.6 | 486 |
| three-gates | 5.2 | 138 |
| nycmesh | 2.0 | 569 |
| metro | 3.6 | |

A plan with 5.6 Mbps exists for lantern-bay, and a test keeps it, but `plan` does not find it. In `python -m benchmarks.exactness --meshes 40`, all 40 small meshes equal the exact optimum.

## Maintenance and guarantees

| Measure | Result | Command |
|---|---|---|
| Draining the busiest relay, until it is safe to switch off | 0.31 to 0.36 s on old-town and 0.45 s on lantern-bay, with no outage | `simulate`, with `drain` events |
| Ten new roofs, links or gateways during lantern-bay's festival, in two simulations | Each was in force within 1.0 s, and each roof had video within 0.8 s of being switched on. The worst-served rate of the access points that were there from launch was 5.00 and 4.88 Mbps, against 5.16 on the second run's final mesh. With the new ones it was 4.25 and 4.66, leaving out the last one or two, which had under 10 s. | `benchmarks.growth`, seeds 0 and 2 |
| A live guarantee of 6 Mbps on lantern-bay | At viewers after 3.1 s, of which 2.5 are the delay | `simulate`, with `guarantee` events |
| What one such guarantee costs the others | Their lowest rate, which leaves out no access point, falls from 5.2 to 3.6 Mbps, and their mean from 5.8 to 5.5 | `plan --seconds 4` |
| Ten changes in a minute of the same festival, two of them removals, in one simulation | **4.77** Mbps, against 5.06 on the final mesh. Without the new access points it is 4.91. | `python -m benchmarks.changes --simulate` |
| A drain on old-town with real processes, until it is safe | 0.86 s by `/actions`, 0.46 s by the command and 0.89 s on the page | `python -m benchmarks.maintenance` |
| In the same run: a guarantee on the air; a new access point's first video; a dry run | 0.46 s; 0.24 s; 4.7 s | The same |

## Without the emulator

`python -m benchmarks.field_slots` runs [the trial](../docs/field.md) for 30 s with shorter slots. Each row is three runs side by side, on 8 cores each of a 32-core EPYC virtual machine. None had an overlap.
Packets were late mostly when the host took the cores away. 421 µs is the shortest slot that `setup` accepts for this mesh.

| Slot, µs | Core-seconds that the host took | Packets dropped as late | ffplay's longest pause, s | Least gap, µs |
|---|---|---|---|---|
| 1,000 | 201 | 22 to 23% | 0.80 to 1.41 | 659 |
| 800 | 81 | 13 to 15% | 0.15 to 0.34 | 474 |
| 625 | 26 | 6 to 8% | 0.08 to 0.20 | 383 |
| 500 | 106 | 18% | 0.47 to 1.16 | 260 |
| 421 | 35 | 8% | 0.14 to 0.31 | 128 |

In one run of `python -m benchmarks.field_faults`, none of 131,256 packets overlapped. ffplay paused for at most 1.11 s when the leader, a head-end, the gateway or three relays restarted, and 0.08 s when wall clocks stepped by an hour.
A change of key cost 1.42 s, and restarting 11 relays at once 5.05 s.

`python -m benchmarks.upgrade` [upgrades every node](../docs/field.md#upgrading-during-a-show) while a real viewer watches at each roof, over backhaul that loses 5%. It then drains, adds and removes a roof. The targets are 0.5 s and 3 s.

| Relays, layers and cores | Longest wait with another path, s | At a roof that restarts, s |
|---|---|---|
| 50, 5 and 32 | under 0.25 | 1.62 |
| 8, 3 and 3 | under 0.25 | 2.15 |

Each is one run. An earlier build took 0.41 and **3.28** s with 12 relays on busy cores.

## Backhaul

| Simulated festival | Worst-served Mbps |
|---|---|
| NYC Mesh as imported, with its 5 gateways and 72 backhaul links (one seed) | 2.0, where 26 invented gateways in place of the backhaul give 1.66 |
| lantern-bay-real with the first ten dishes that `advise` weighs, though it would buy none (three seeds) | 2.64, against 2.72 without them |

Every promise was kept.

`sudo python -m benchmarks.over_ip` runs standalone relays over UDP, with 5% loss and a real viewer at each roof. All but the first shared a busy machine.

| Options | Result |
|---|---|
| `--relays 200`, on 32 cores | Through six failures, no viewer with a path froze for over 0.07 s. From 15 to 35 s after the start, **180 viewers got fewer layers** than their paths allow, about 4.3 of 5. Before the head-end had cores of its own, all got about 3.6, and froze for up to 1.3 s. |
| `--relays 40`, seeds 1 and 4, on links of 2 to 100 Mbps | Every viewer got all the layers that its path allows. Through 12 failures of relays and links, none with a path froze for over 0.1 s. With 24 relays on 3 cores, the longest freeze was 0.9 s. |
| `--relays 5 --tree 3` | A relay that feeds three takes 0.09 to 0.10 cores and 80 MB, and its viewers' server 46 MB more. Where `prepare` finds no linker (`ld`), add 55 MB. A relay sends video 0.6 to 1.0 s after its start. |
| `--relays 4 --tree 1`, and `--srt` | A relay that feeds one takes 0.072 cores and 80 MB. `srt-live-transmit` takes 0.059 cores and 10 MB. |

## Advice

`lanterncast advise MESH --json`, one run each, on 3 cores of a shared machine. *Cut off* counts the access points that the worst single failure leaves unreachable.

| Mesh | Relays | Seconds | Best advice |
|---|---|---|---|
| leipzig, `--price mend=1 --budget 2` | 102 | 6 | Two mends make 29 more access points reachable. |
| nycmesh, `--budget 3` | 954 | 22 | One new link leaves 440 cut off, against 1,084. |
| lantern-bay | 900 | 22 | A second gateway leaves 4 cut off, against 2,394. |
| metropolis-2k, `--top 5` | 2,000 | 37 | One new roof leaves 2 cut off, against 7. |
| metro, on 4 cores | 9,000 | 16 | One new roof leaves 11 cut off, against 15. |
| A generated city on real links, on 4 cores | 10,000 | 34 | One mend leaves 20 cut off, against 31. |

## Picture and pages (0.3.0)

These scores are of 10 s from `/watch` on a three-relay cluster with live encoding. *As x264* is the bitrate at which live x264 has the same VMAF.
`python -m benchmarks.picture_quality FILE...` scores the encoder alone.

| Clip | VMAF of 1 to 5 layers | x264 with the base's bytes | The base's worst 5% | Five layers as x264, Mbps |
|---|---|---|---|---|
| Toy blocks | 35, 68, 83, 94, 98 | 24 | 28 | 4.39 |
| Cups | 46, 73, 82, 90, 97 | 23 | 31 | 4.26 |
| A dog | 56, 80, 88, 93, 97 | 33 | 52 | 5.55 |

At the far end of calm lantern-bay the dog is as x264 at **4.48** Mbps, with 29.9 new pictures a second. Replay scores at most 0.8 below live, and each slot of a thinned layer 5 adds 0.3 or more.
VMAF changes by a mean of at most 2.1 from one picture to the next, but by up to **8.5** † on clips with cuts. Five layers take 58 million samples a second to decode, or up to **138** while layers 2 to 4 are thinned.

| Command, on a shared machine | Result |
|---|---|
| `python -m benchmarks.first_picture` | The page shows a picture after a median of 0.25 s, and at most 0.45 s. |
| `python -m benchmarks.sources MESH`, with each `--main` † | The farthest viewer sees the backup 0.8 to 1.3 s after the source drops or freezes, on an unbroken connection. A switch by hand shows in 0.8 s, and a sender is back 6.3 s after its start. |
| `python -m benchmarks.import_speed --sites 10000` (99,093 links, one core, median of three runs) | 6.7 s from CSV, 7.8 s from JSON and 6.0 s from GeoJSON lines. |
| `python -m benchmarks.cpu_by_role MESH SCENARIO` (the festival's first 12 s on real links, one run each) | For each second of air, the leader takes 0.14 core-seconds in lantern-bay and 0.26 in metropolis-2k. A follower takes 0.04 and 0.10, and the head-end 0.07 and 0.13 without its encoder. |

## Players and the operator's page

Each ran once, on three cores of an overloaded machine.

| Command | Result |
|---|---|
| `python benchmarks/festival.py --watched 160`, on old-town in fair and in worse weather | Real viewers that stay reachable count at most 8 and 3 layer changes in 30 s, miss no picture, and have their first within 0.63 s. The air ran at **0.62** of real time, so rate and freezes are not shown. |
| `python -m benchmarks.players` | In the page, ffplay, mpv and VLC, sound is within 32 ms of the picture. While a restarted relay eases back it is within 41 ms, none pauses, and no silence exceeds 30 ms. |
| `python -m benchmarks.televisions --video CLIP --thin 1.5 --seconds 12` | 400 televisions at eight relays take 0.44 to 0.57 cores of their viewer server, which is 700 or more a core, and none is refused. Transcoding takes 0.14 cores more at `medium`, 0.36 at `live` and 0.62 for all four, however many watch. At 1.5 Mbit/s Chromium plays 12.0 s of video in 12, and VLC 11.1 s. |
| `python -m benchmarks.notices URL`, on old-town | A notice is stored within 0.10 s, and all 160 access points have it within 1.03 s, in eight tries. |
| `python -m benchmarks.operator_page 4000` | With 100,000 staged viewers in the weather, the page's thread takes **0.35** cores, or 0.48 with a browser. The map comes in 4.9 s, a redraw takes 127 ms, and a zoom 17 ms a frame. |

## Missed targets

| Target | Cause |
|---|---|
| On bad nights 0.92 of hindsight, never under 0.80, and 0.45 in the worst 5 s | Rescues cost about 4% of a night, the base layer after trunk failures 3%, and thin ladders 3%. |
| In every storm 4.6 Mbps | A repair waits for a report, a lease and a keyframe, and a thinned plan has no room for a standby beside every sender. |
| With `--radios`, no breach and a median outage of 1.0 s | [Deep paths and crowded frames](#known-breaches). |
| Raises served in 2 s on bad nights | The waits include failures, and raises that fit only after a search. |
| 2.2 Mbps in lantern-bay at 20% in bursts | Bursts are priced as a loss of at most 20%, so the ladder is too wide, and listeners' repairs expire. |
| 3.9 Mbps in metropolis-2k on fair links | Not traced. Runs that fell behind real time had 4.0 to 4.7. |
| At most 20 plans a minute in lantern-bay's lossy festivals | Each standing loss that moves on a link in use begins a repair. |
| The city and 40,000 viewers on 10 cores, and 14,000 viewers a core | Together they need at least 12. A viewer's write costs 1.1 to 1.4 times a bare `send`, but a relay's wake 5 to 8 times a bare one (`python -m benchmarks.roofline`). |
| On several machines, a factor of 0.98 throughout and no gap over 0.25 s | The air stands still for 0.3 s before it gives a machine up, and waits for the slowest. A returning crowd shares its link. |
| The far end as x264 at 4.9 Mbps | Between keyframes a viewer of five layers uses only the top two. |
