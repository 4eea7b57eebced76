# What 0.5.0 gained, and what it cost

docs/benchmarks.md gives each figure once. This entry has the commits and every run, the worse ones too. Bold figures miss a target.

Each comparison had a virtual machine of 32 EPYC cores to itself, on which the two commits took turns. *Waited* is the core-seconds for which its host kept it waiting during that turn.
A run's rate counts only at a factor of 0.98 with every promise kept. The command is `python -m benchmarks.festival --mesh MESH --scenario FILE`.

## The release

Later commits change the standalone page, a head-end's measure of its line, a log and a message of `advise`, and neither the planner nor the radios.

| lantern-bay's festival | db982211 (0.4.0) | 966c9fee |
|---|---|---|
| Waited | 16, 2, 3 | 1, 3, 2 |
| Clean links: worst-served Mbps | 5.15, 5.11, 5.17 | 5.14, 5.20, 5.17 |
| Worst 5 s | **4.31**, **3.95**, 4.70 | **4.09, 4.30, 3.84** |
| Longest outage, s | 0.86, 0.87, 0.86 | 0.87, 0.87, 0.87 |
| Factor | 0.999, 0.999, 0.999 | 0.999, 0.999, 0.995 |
| Cores | 7.8, 7.2, 7.6 | 7.6, 7.5, 7.7 |
| Real links: worst-served Mbps | **2.70, 2.54, 2.50** | 2.91, **2.83**, **2.79** |
| Worst 5 s | 0.25, 0.56, 0.64 | 1.21, 0.91, 1.10 |
| Base-only share, % | Not measured by that release | 0.00, 0.01, **0.78** |
| Longest outage, s | 1.91, 0.95, 1.21 | 1.08, 0.89, 1.53 |
| Longest starvation, s | 2.55, 1.18, 1.45 | 1.14, 1.27, **3.22** ([F1800](bugs/bug-F1800-a-real-festival-starves.md)) |
| Factor | 0.998, 0.999, 0.999 | 0.994, 0.999, 0.998 |
| Cores | 10.5, 9.2, 9.6 | 9.2, 10.0, 10.0 |

Clean links gained nothing. Real links gained about 0.3 Mbps, for the same CPU.

| metropolis-2k's festival on one-way real links (seed 7701), with `--cores 16` | db982211 | bac62439 |
|---|---|---|
| Waited | 46, 0, 0 | 1, 0, 0 |
| Factor | **0.38, 0.65, 0.56** | 0.992, 0.995, 0.980 |
| Worst-served Mbps | 2.51, 2.21, 1.83, which do not count | 3.09, 3.12, 3.10 |
| Worst 5 s | 0.40, 0.40, 0.34 | 1.25, 1.78, 1.87 |
| Longest outage, s | 1.08, 0.90, 2.29 | 1.40, 1.32, 1.35 |
| Longest starvation, s | 2.34, 1.75, **4.23** | 0.98, 1.48, 1.21 |
| Cores | 15.4, 13.9, 13.9 | 12.8, 12.0, 12.2 |
| From launch to the verdict, s | 246, 222, 213 | 99, 96, 95 |

100 new rough nights, with seeds 7001 to 7100, are in [the benchmarks](../docs/benchmarks.md#rough-nights). They differ from the 100 below by no more than their intervals, so the last fixes show no gain on such nights.

## Before the last fixes, at 24be7714

| lantern-bay's festival | db982211 (0.4.0) | 24be7714 |
|---|---|---|
| Waited | 14, 2, 419 | 3, 131, 3 |
| Clean links: worst-served Mbps | 5.13, 5.18, 5.13 | 5.15, 5.12, 5.12 |
| Worst 5 s | **4.02, 4.31, 4.25** | **4.10, 4.15, 3.99** |
| Longest outage, s | 0.87, 0.86, 0.87 | 0.87, 0.87, 0.87 |
| Factor | 0.998, 0.999, 0.990 | 0.999, 0.999, 0.999 |
| Cores | 8.0, 7.4, 8.3 | 7.4, 7.8, 7.5 |
| Real links: worst-served Mbps | **2.39, 2.63, 2.27** | **2.71, 2.73, 2.66** |
| Worst 5 s | 0.73, 0.97, 0.35 | 1.94, 0.49, 1.85 |
| Base-only share, % | Not measured by that release | 0.00, **3.22**, 0.00 |
| Longest outage, s | 0.99, 0.86, 1.03 | 1.09, 1.17, 1.08 |
| Longest starvation, s | **3.08**, 1.16, 2.60 | 1.21, 1.45, 0.96 |
| Factor | 0.995, 0.999, **0.900** | 0.999, **0.978**, 0.999 |
| Cores | 10.4, 9.3, 10.5 | 8.9, 10.2, 10.8 |

Six earlier runs on real links were void, since a busy host held them to 0.37 to 0.90 of real time. ad918de5 had 2.94, 2.63 and 2.63 Mbps in them, and 24be7714 had 2.66, 2.61 and 2.83.

These three turns were of 24be7714 alone. metropolis-4k has one-way real links, from the weather's seed 7702.

| | First | Second | Third |
|---|---|---|---|
| Waited | 1,240 | 20 | 248 |
| `simulate` of lantern-bay-real on 8 cores, with its audit, s | **116** | **56** | **53** |
| The same of metropolis-4k on 32 cores, which gives 2.71 Mbps and keeps every promise | **367** | **200** | **197** |
| metropolis-4k on real processes: factor | **0.80** | **0.80** | **0.61** |
| Worst-served Mbps, which do not count | 2.50 | 2.24 | 2.71 |
| Base-only share, % | 0.00 | 22.6 | 8.4 |
| Longest outage, s | 1.94 | 1.96 | 1.52 |
| Longest starvation, s | **3.95** | 2.43 | 2.41 |
| Cores | 25.5 | 26.9 | 28.3 |
| The machine's memory, GB | **27.5** | **26.8** | **27.2** |

I had put the earlier misses at 4,000 relays down to busy hosts. The second turn had a quiet one and did no better, so that guess was wrong. The records were not kept, so the starvation was not traced.

100 simulated rough nights, with seeds 6001 to 6100, kept every promise and called no rescue. They had 4.97 ± 0.25 Mbps, and 0.935 ± 0.015 of hindsight's rate, with three nights under 0.8 and the worst at **0.49**.
The base-only share was **0.62%**, and **7.1%** at worst. A raise's wait at p99 was **5.6** s, and **40** at worst. The leader made 58 plans a minute. The last fixes were tuned on some of these nights.
