# What 0.3.0 gained, and what it cost

Unless a row says otherwise, 0.3.0 is commit 04ff03f. One change to the source came after it (879b06d), which acts only within a second of a break in the head-end's feed.

## The festival and the storm

lantern-bay with real processes on a 32-core EPYC that ran nothing else. Each commit ran its own `benchmarks/festival.py`, three times, alternating.

| Run | Worst-served Mbps | Worst 5 s | Longest outage, s | Slowest picture, ms | Cores | PSS, GB | Ready, s |
|---|---|---|---|---|---|---|---|
| Festival, a43186a (the first end to end) | 3.55, 3.56, 3.49 | 2.80–2.90 | 0.75–0.86 | 260–380 | 14.2–15.8 | 6.3 | 13.4–14.7 |
| Festival, 3cb89ac (0.2.0) | 4.72, 4.72, 4.67 | 3.57–3.99 | 0.74–0.85 | 350–490 | 9.8–10.3 | 7.4 | 13.5–14.2 |
| Festival, 0.3.0 | 5.06, 5.04, 4.92 | 3.69–4.42 | 0.35–1.24 | 340–890 | 9.3–9.5 | 8.2 | 14.7–15.4 |
| Storm, 3cb89ac | 4.42, 3.86, 4.01 | 0.73–1.77 | 1.56–1.72 | 960–990 | 16.3–17.8 | 8.2–8.4 | 13.6–13.9 |
| Storm, 0.3.0 | 4.54, 4.71, 4.64 | 2.32–2.78 | 1.54–1.79 | 940–950 | 17.3–18.0 | 9.0–9.2 | 15.2–16.1 |

Two of a43186a's runs had factors of 0.926 and 0.829 while the host withheld CPU, and one of 3cb89ac's storms had 0.978.

The festival's median rose by 7% for 8% less CPU, 11% more memory, 1.2 s more start-up, and a slowest picture of 580 ms against 410. The storm's rose by 16%.
Its longest outage is no better, and a failure now has up to 740 bystanders where it had at most 29. That is the price of the [rescue](rescue.md).

## Fresh nights and disasters

| Nights 201 to 212 | Worst-served Mbps | Hindsight | Share | Lowest | Worst 5 s over hindsight |
|---|---|---|---|---|---|
| 3cb89ac | 3.34 | 4.35 | 0.77 | 0.54 | 0.20 |
| 0.3.0 | 4.01 | 4.44 | 0.90 | 0.84 | 0.37 |

The nights gained 20% where the named festival gained 7%, which is the reverse of the last release.

| 192 disasters from seed 890000 | Breaches | Median outage, s | Longest | Over 2 s | Mean Mbps |
|---|---|---|---|---|---|
| 3cb89ac | 2 | 1.37 | 3.16 | 37 | 2.92 |
| 879b06d | 0 | 1.12 | 2.30 | 4 | 4.07 |

Only the kind `loss` got slower, from a median of 0.92 s to 0.97. In all, 621 disasters at 879b06d and 757 at cc99199 broke promise 4 twice, at 61 and 70 hops (`blip` 890098 and 880186).

With `--radios`, `loss` 895011 and 895020 break it with no warning, for 5.05 and 4.59 s. In both the rescue starts, and about 400 relays stay dark for 2 s or more while it runs.
Most relays have one or two rescue slots there. My guess is that the dark relays' alerts take those slots, but I did not trace it.

## What got worse

- Keeping to four layer changes a minute under loss costs rate wherever one leaf keeps breaking, since that leaf is the worst served. Old-town with one bursty link gave 4.29 Mbps at cc99199
  and gives 1.55, probably for that reason. Lantern-bay at 6% gives 1.22. On nights 210 and 212 a relay sat on the base layer for 9 s with nothing failing, which we did not trace.
- The picture's gain offline did not all show on a running cluster: five layers are 7% better on three clips, and 4% worse on one of them.

## What the checks taught

- Every sweep had used random loss, and the swarm's runs last ten seconds. One run of 45 s with [heavy bursts](heavy-bursts.md) found a breach that thousands of those had not.
- A breach that we had put down to a takeover happened with no fault at all ([clock.md](clock.md)). Running the case without its fault should have been the first step.
- A strict xfail on one seed says little when its outage is near 3 s. `mass 850017` passed for a few commits, and I wrongly moved it among the ordinary tests.
- Only real machines showed that a crowd which returns at once chokes the air's link, and that radio loss multiplies what the hub sends.
- About one cold start in 35 of several at once crashed inside compiled code. Numba numbers its cache's files without a lock, so two processes wrote different code under one name.

## What the bug fixes cost

Release 0.2.0 (3cb89ac) and the fixed 0.3.0 ran alternately on a quiet 32-core machine, three times each. Each was judged by its own audit, and none broke a promise.

| Lantern-bay | Build | Worst-served Mbps | Longest outage, s | Factor | Cores | PSS, GB | Ready after, s |
|---|---|---|---|---|---|---|---|
| Festival | 3cb89ac | 4.99, 4.72, 4.73 | 0.85, 0.89, 0.89 | 0.997–0.998 | 10.5–12.0 | 7.3–7.4 | 13.7–14.6 |
| | 3dd4603 | 4.98, 4.95, 4.97 | 0.49, 0.63, 0.50 | 0.991–0.995 | 10.6–11.7 | 8.7–8.8 | 15.2–15.8 |
| Storm | 3cb89ac | 3.96, 3.85, 3.73 | 1.85, 1.91, 1.98 | 0.993–0.997 | 15.7–17.6 | 8.1–8.3 | 13.6–14.1 |
| | fe08ed6 | 4.45, 4.68, 4.69 | 1.92, 1.55, 1.51 | 0.978–0.990 | 17.6–18.1 | 9.4–9.6 | 15.0–15.5 |

The festival's slowest picture went from 350–370 ms to 480–640. A storm's worst repair has 455 to 673 bystanders, where it had 4 to 31, though the two audits count them differently.
Night 206 fell from at least 0.84 of hindsight to 0.65 by 47137e2, and to 0.62 with the simulator's higher charges. Which fix did that was not traced.

## The release's other figures

These stood in the manual for 0.3.0. Those that name no commit are from 04ff03f, except nights 1 to 12, the store's checks and the long audit, which are from later builds.
Those marked † were measured between 3cb89ac and d4eea79. Bold ones missed a target.

### The whole city, with real processes

| Run | Worst-served Mbps | Worst 5 s | Longest outage, s | Factor | Cores | PSS, GB |
|---|---|---|---|---|---|---|
| Calm (0.3.0, fe08ed6) | 5.20, 5.20, 5.17 | 5.20, 5.20, 5.02 | 0 | 0.999 | 9.4–10.0 | 8.3–8.5 |
| Storm (0.3.0, fe08ed6) | **4.45**, 4.68, 4.69 | 2.06, 2.62, 2.72 | 1.92, 1.55, 1.51 | **0.978**, 0.981, 0.990 | 17.6–18.1 | 9.4–9.6 |
| 55 scattered relays reboot (0.3.0) | 4.65 | 3.89 | 0.62 | 1.0 | 11.1 | 7.9 |

### Failures

| Command | Result |
|---|---|
| `python -m benchmarks.single_failures --failures 100` | No bystander, and no outage over 0.92 s. A repair changes a median of 6 rows, and at most **81**. With the search that follows, it is 273 and 461. |
| harbor-district, 40 relays rebooting in turn | No rescue, no bystander, and no outage over 0.63 s. |
| `python -m benchmarks.takeovers MESH --seeds 4 --first-seed 21` (lantern-bay) | The longest gap between pictures is 0.35 s with no fault, 0.37 s in a hand-over and 0.51 to 0.67 s in a takeover. |
| `lanterncast swarm` | 150 runs, all clean. |
| The same with `--lossy --seed 9402000`, on commit d3d8c0b | 100 runs, all clean, with no outage over 1.69 s. |
| The same with `--head-ends 2` | **2** of 300 runs broke promise 4, and none of 100 lossy ones. |
| `python -m tests.outside`: independent checks | 86 simulated cities, and 11 real ones of 80 to 381 relays, broke no promise. The real ones shared a machine, and **7** ran below 0.98. |
| The same with `--relays 900 --real-time` | No breach in two cities. One kept a factor of 0.996. The one with disasters had **0.72**, so promise 4 is not shown there. |
| `python -m benchmarks.store_faults` (shared) | 1,270 commits in 120 s, none lost or changed, nor in 35 reruns with 42 harmed files. After a power cut, a bare majority commits again in a median of 0.77 s, and at worst 1.1 s. |
| `python -m benchmarks.store_model` | No breach in 1,680,043 states, nor in 32,505 with changed seats. |
| `python -m benchmarks.store_witness_model` | No breach in 1,063,775 states with handed-on watermarks and routed questions, nor in 1,122,399 with changed head-ends. |
| `python -m benchmarks.long_audit` (shared; 100 relays, one run each) | An hour's record takes 609 MB and 16 s to audit. One of 72 hours, with 91,762 epochs in 1.1 GB, took 794 MB and 646 s while the commits were still held in memory. |
| `python -m benchmarks.store_speed --commits 300` (shared) | Median / worst: a commit of 900 rows 22 / 31 ms, the first after restarting all controllers 0.37 / 0.48 s. |

### Bad nights

`python -m benchmarks.nights [--seed N]` draws twelve cities of 300 to 900 relays, each with a minute of churn, loss and four failures, and simulates
them. *Hindsight* is the lowest rate of a fresh plan with no reserve, made for each stretch between two faults. Means are geometric.

| Nights | Worst-served Mbps | Hindsight | Share of it | Lowest share | Worst 5 s over hindsight |
|---|---|---|---|---|---|
| 1 to 12 | 4.01 | 4.43 | **0.91** | 0.80 | **0.44** |
| 201 to 212, which played no part in the design, at 04ff03f | 4.01 | 4.44 | **0.90** | 0.84 | **0.37** |
| 201 to 206, at d3d8c0b | 4.17 | 4.85 | **0.86** | **0.62** | **0.41** |

All kept the promises and the limit on unasked changes. Raises are served in 1.0 s at p99 in quiet-district, but in **over 2 s** on 18 of the 24 nights in the first two rows, and in 5 to 21 s on six.
At d3d8c0b they took over 2 s on five nights of six. Night 206 has the lowest share there, by F47. With a draft of that bug's fix it had 0.83; the row was not measured again. The other five have 0.85 to 0.98.

### Viewers and several machines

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
| `python -m benchmarks.viewers_one_relay --viewers 300 3000` | **8,100 and 10,000** viewers a core, with no gap over 0.25 s. On a shared machine there were gaps in 3 runs of 8. |
| The same with `--stalled 950` † | The stalled viewers cost 24 MB. |
| `python -m benchmarks.viewers_thin_link --mbps 0.6 1.6 3` † | The page is never frozen in 5 minutes. |

### The planner

`lanterncast plan MESH --seconds 10` gives the floor. `python -m benchmarks.planner MESH --no-reserve --whole-layers --short-cycle`
gives how many access points are short of the next whole layer. Both ran once, on 4 shared cores.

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

### Picture and pages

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
| `python -m benchmarks.import_speed` † (30,000 sites and 298,436 links, quiet machine) | 12 s from CSV, 18 s from JSON and 13 s from GeoJSON lines. |
