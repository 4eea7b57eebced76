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

The worst 5 s, the longest outage and the memory are worse in every run. None of that was traced. Each commit was judged by its own audit, and the later one is stricter. Clean links were not timed.
