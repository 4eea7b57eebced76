# An instrument for judging changes

**Problem.** Nearly every figure in this journal is one run, and any change sends a run down another path. Several designs were kept or dropped on differences that a second seed reversed.
Each benchmark had its own loop over seeds, and none gave an interval.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How runs are isolated | One fork for each, from a process that has loaded everything | A pool of spawned workers, as in `swarm`: one dead worker breaks the pool, and each worker imports whatever is on the disk when it starts. |
| Code that is edited meanwhile | Forks keep the code that they began with. Only a module that a run loads itself is checked. | Checking all source after each run would stop a baseline at the first edit. |
| A folder from another build | Refused | Running everything again would overwrite the baseline that the user came to compare with. |
| Changed inputs, or a changed scheduler | Results are stored by a digest of them, and only those runs are repeated. | Refusing would make each edit of a scheduler repeat the built-in methods too. |
| A crash | Shown, and never stored | Storing it would make a full disk or a lack of memory permanent. |
| A broken promise | It stays in the means, and is counted beside them. | Leaving it out flatters the method that breaks promises. |
| Intervals | Student's t over seeds | A bootstrap is too narrow with a dozen seeds. Base-only shares are very skewed, so the worst value stands beside each mean. |
| Several cases together | Each seed's mean is one value. | Counting runs would narrow the interval when a case is only repeated. |
| CPU time | Not in runs.csv | With it, a resumed comparison would not give the same bytes as a whole one. |

A byte-order mark makes Excel read runs.csv as UTF-8, but Python's `csv` leaves it in the first heading. So the first column only counts the rows.

pyarrow imports pandas at its first array. That made 300 files count as a user's scheduler's own, until the parent loaded them first.

## Cost

On five cores that others shared, the twelve rough nights below took 6 minutes with `--hindsight`. A night's simulation takes 94 s of CPU on average, and its audit and hindsight about 35 s more.
The memory that a run has to itself peaked at 0.8 to 1.3 GB for a rough night, and at 1.35 GB for lantern-bay-real's festival of 900 relays. The estimate that admits runs is 1.4 and 2.1 GB for those.

The nights were checked against the scripts that they replace: 15 rough and 6 ordinary ones had equal meshes and scenarios. Hindsight for night 12 is 1.97 Mbps by both.

## The baseline: release 0.4.0's protocol on rough nights 1 to 12

`lanterncast compare --nights rough --seeds 12 --method search --hindsight --out DIR`

| Seed | Verdict | Worst-served Mbps | Access points that it leaves out | Share of hindsight | Base only, % | Frozen at p99, % | Longest starvation, s | A raise's wait at p99, s | Plans a minute | Rescues |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | kept | 5.49 | 0 | 0.91 | 1.23 | 2.2 | 2.29 | 5.1 | 55 | 2 |
| 2 | kept | 5.01 | 6 | 0.85 | 1.42 | 2.3 | 2.26 | 8.9 | 88 | 1 |
| 3 | kept | 3.65 | 0 | 0.71 | 0.65 | 2.5 | 1.38 | 7.9 | 51 | 0 |
| 4 | broken | 5.38 | 0 | 0.90 | 0.35 | 2.8 | 4.81 | 6.4 | 27 | 2 |
| 5 | kept | 5.78 | 0 | 0.96 | 0.15 | 1.7 | 1.43 | 0.0 | 31 | 0 |
| 6 | kept | 1.65 | 0 | 0.64 | 12.12 | 4.4 | 1.87 | 23.4 | 66 | 1 |
| 7 | kept | 4.81 | 0 | 0.80 | 0.42 | 1.8 | 2.19 | 15.6 | 56 | 2 |
| 8 | broken | 5.34 | 2 | 0.89 | 0.36 | 5.1 | 4.72 | 7.5 | 72 | 0 |
| 9 | kept | 3.63 | 0 | 0.86 | 0.85 | 2.4 | 1.08 | 4.9 | 40 | 0 |
| 10 | kept | 5.63 | 0 | 0.94 | 0.15 | 2.4 | 0.85 | 2.5 | 33 | 0 |
| 11 | kept | 5.79 | 1 | 0.96 | 0.01 | 0.8 | 0.92 | 2.3 | 17 | 0 |
| 12 | kept | 1.27 | 0 | 0.65 | 4.05 | 3.6 | 1.30 | 19.6 | 62 | 2 |
| Mean ± 95% | | 4.45 ± 1.00 | | 0.84 ± 0.07 | 1.8 ± 2.2 | 2.7 ± 0.8 | 2.1 ± 0.9 | 8.7 ± 4.6 | 50 ± 13 | 0.8 ± 0.6 |

Pairing matters here. The mean rate is known to ± 1.00 Mbps, and [the first change](deaf-radios.md) to it was known to ± 0.12.
