# What 0.5.0 gained, and what it cost

docs/benchmarks.md gives each figure once. This entry has the commits and every run, the worse ones too. Bold figures miss a target.

Each comparison had a virtual machine of 32 EPYC cores to itself, on which the two commits took turns. *Waited* is the core-seconds for which its host kept it waiting during that turn.
A run's rate counts only at a factor of 0.98 with every promise kept. The command is `python -m benchmarks.festival --mesh MESH --scenario FILE`.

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
