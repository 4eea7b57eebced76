# What the fixes since 7de563e cost

`python -m benchmarks.festival` ran lantern-bay's festival on fair links, with real processes, on a 32-core AMD EPYC virtual machine that ran nothing else. The two commits took turns, three times each. Every run kept every promise, at a factor of at least 0.996.

| | 7de563e | d7c4766f |
|---|---|---|
| Worst-served rate, which leaves out no access point, Mbps | 4.43, 4.34, 4.72 | 4.44, 4.71, 4.64 |
| Worst 5 s, which leaves out 8 to 15, Mbps | 1.91, 0.83, 1.25 | 0.40, 0.75, 0.75 |
| Longest outage, s | 0.70, 0.85, 0.82 | 1.18, 0.94, 0.87 |
| Longest starvation, s | 0.80, 1.78, 1.64 | 1.39, 1.48, 0.91 |
| Cores | 9.0, 8.8, 8.9 | 9.9, 8.9, 9.1 |
| PSS, GB | 7.4, 7.5, 7.2 | 8.2, 7.8, 7.8 |

The worst 5 s, the longest outage and the memory are worse in every run. None of that was traced. Each commit was judged by its own audit, and the later one is stricter.

## Clean links, and the storm

The method is the same. Every run kept every promise, at a factor of at least 0.988.

| | Festival, 7de563e | Festival, 46d130b0 | Storm, 7de563e | Storm, 46d130b0 |
|---|---|---|---|---|
| Worst-served rate, Mbps | 5.18, 5.16, 5.17 | 5.17, 5.03, 5.19 | 4.19, 4.90, 4.79 | 4.87, 4.34, 4.55 |
| Worst 5 s, Mbps | 4.62, 4.67, 4.63 | 4.31, 3.72, 4.31 | 0.57, 3.18, 2.57 | 0.32, 0.28, 0.42 |
| Longest outage, s | 0.56, 0.51, 0.55 | 0.86, 0.86, 0.86 | 1.59, 1.60, 1.60 | 1.52, 1.53, 1.71 |
| Longest starvation, s | 0.40, 0.34, 0.37 | 0.62, 0.60, 0.35 | 1.27, 1.27, 1.28 | 1.71, 1.83, 1.97 |
| Cores | 8.2, 7.3, 7.7 | 7.8, 7.7, 7.5 | 9.4, 8.3, 8.9 | 9.4, 9.7, 9.5 |
| PSS, GB | 7.4, 7.2, 7.2 | 7.6, 8.3, 7.5 | 7.8, 7.7, 7.6 | 8.0, 8.7, 8.6 |

The worst 5 s and the memory are again worse in every run, as are the festival's outage and the storm's starvation. None of that was traced.

Three more turns ran several benchmarks side by side, on cores of their own. The store's commits took as long as before, and imports up to 9% longer in a turn. `plan --seconds 10` gave lantern-bay-tight 3.6 Mbps each time, where 7de563e twice found 4.0. Six other meshes were equal.
