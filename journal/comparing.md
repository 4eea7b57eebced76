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

## The rules in 0.5.0

| In the folder | Holds |
|---|---|
| `index.html` | The tables, and a plot of each figure. It needs no other file. |
| `runs.csv` | A row for each run: `mesh`, `scenario`, `method`, `seed`, `verdict`, every single number of the report, and `problem`. A name that a spreadsheet would take for a formula or a number has a `'` before it. |
| `records/` | Those that `--records` asks for, each with its `scenario.jsonl`. `audit` and `report` read them. |
| `comparison.json`, `results/` | What `compare` itself needs to go on, or to show the comparison again |

Each figure is a mean over the seeds, with its 95% confidence interval by Student's t and its worst value. With several meshes or scenarios, the first table is of all together, and takes each seed's mean as one value.

| Verdict | Means | In the means |
|---|---|---|
| `kept` | Every promise was kept. | Yes |
| `not judged`, `not shown` | The audit found no breach, but could not tell everything. | Yes |
| `broken` | A promise was broken, so the run's rate is void. | Yes, since leaving it out would flatter the method |
| `crashed` | The planner refused the mesh, a scheduler failed, or the process died. | No. Each mean then says how many runs it is of. |

The CPU time is the only figure that differs when a run is repeated. It depends on what else the machine does, and is not in `runs.csv`.

The tables are rewritten as runs end, so you can look at the page meanwhile.

A stored result is used only if its mesh, scenario, options and code are still the same. For your own scheduler, that covers its file and the modules that it imports, but not data files that it reads.
A folder from another *build*, meaning other source code of lanterncast or other versions of Python or its numerical libraries, is refused and left as it is.
You may edit the source while `compare` runs, since every run uses the code that the command began with.

`--against` also compares two settings, such as `--delay 1` with the default. Runs whose meshes or scenarios differ are not paired, and the table says how many pairs are left.

| | `ordinary` | `rough` |
|---|---|---|
| City | 300 to 900 relays, in one of `generate`'s shapes | About 500 relays. By the seed's remainder of 3: masts with roofs that have one link each (0), streets of lamp posts (1), or roofs that hear their neighbours (2). |
| Links | Up to 2% loss, and showers | Each direction has its own drifting loss, some in bursts, with two squalls. The median is 14%, or a sixth of that in every second three seeds. |
| Faults | Four a minute: a trunk is cut, flaps or dies, or many roofs lose power | One every 11 s: radios go deaf or mute, a jammer starts, lorries block links, a district browns out, a trunk hangs as the leader dies, or a gateway dies |
| Viewers | Few may ask for the top layers, until a crowd gathers in one place | The same |

Every 5 s of a run, `--hindsight` makes a fresh plan that knows the true failures, asks and losses, and keeps no reserve. `hindsight_mbps` is the mean of those plans' lowest rates, and `share_of_hindsight` is the run's worst-served rate over it.
A fresh plan switches in no time, so a share of 1 is not to be expected. It can also be passed, since the worst-served place moves.

`--json` prints the means and differences, with shares from 0 to 1. Fewer runs than `--cores` go at once if the free memory would not hold them. Given again, the command plays only the runs that were not over, and those that crashed.
