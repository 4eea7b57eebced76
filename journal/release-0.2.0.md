# What 0.2.0 gained, and what it cost

## The festival

lantern-bay with real processes on a quiet 32-core EPYC. Each commit ran its own `benchmarks/festival.py`, three times,
alternating with the one that it is compared with. The relays that fail differ from run to run.

| Commit | Worst-served Mbps | Worst 5 s | Longest outage, s | Slowest picture, ms | Cores | PSS, GB | Ready, s |
|---|---|---|---|---|---|---|---|
| a43186a, the first end to end | 3.50, 3.56, 3.49 | 2.86–3.18 | 0.55–1.13 | 190–340 | 14.1–14.8 | 6.2 | 12.7–13.1 |
| 93356cd, beside it | 4.71, 4.86, 4.69 | 3.85–3.99 | 0.59–0.79 | 370–590 | 10.2–11.0 | 7.3–7.4 | 13.5–13.7 |
| 39daf4a, release 0.1.0 | 3.85, 3.60, 3.65 | 2.86–3.50 | 0.76–0.81 | 380–480 | 10.3–10.9 | 5.7–5.8 | 13.2–13.4 |
| e658b8c, beside it | 4.72, 4.70, 4.87 | 3.16–3.77 | 0.75–0.92 | 360–400 | 10.1–10.9 | 7.3–7.4 | 13.7–13.8 |

The median rate rose by 29% over 0.1.0 for the same CPU, 27% more memory and 0.6 s more start-up. The worst 5 s is lower
at e658b8c than at 93356cd. They ran on different machines, and I did not find out whether the code is the cause.

The calm run, the first storm and the picture score in the benchmarks page are from 93356cd, and the runs on 17 machines from be0fa0c.

## Fresh cities

One simulated festival in each shape, 400 relays, seed 9107. Worst-served Mbps:

| | town | river | grid | strip | ring | hub-and-spoke |
|---|---|---|---|---|---|---|
| 39daf4a | 4.50 | 4.51 | 3.60 | 3.60 | 4.69 | 5.84 |
| 0d11b04 | 5.06 | 5.44 | 4.28 | 5.38 | 5.40 | 5.89 |

None is worse, and the geometric mean is 19% higher where we aimed for 20%. Hub-and-spoke was already near the stream's 6 Mbps.

## Promise 4 got worse in disasters

0.1.0 broke it in 1 of 768 simulated disasters with the standard radio. e658b8c breaks it in 20 of 384 fresh ones. The seeds
differ, and relays now need a frame to think, but neither excuses a gap of that size. [fallback.md](fallback.md) has the causes
that we traced. The likeliest cure is a fallback table small enough to cross a dark district in one packet, as the lifeboat's did.

I misjudged it from small samples. Seeds from 700000 gave 0 breaches in 57 reboots, and I took reboots to be mended. Seeds from
800000 gave 8 in 96. I suspected the last two commits, and ran 5b9808c on the same seeds: the same 8, with the same outages. At
a rate of a few in a hundred, 57 runs say little.

## The last change to repairs

Asking for the oldest base holes ([error-repair.md](error-repair.md)), one run each:

| | 5b9808c | e658b8c |
|---|---|---|
| Breaches in the lossy swarm, seeds from 820000 | 2 of the 389 that were read | 0 of 400 |
| nycmesh with a tenth of its links weak, Mbps | 1.16 | 0.75 |
| The town of mixed links, Mbps | 2.03 | 1.86 |

It stays, because a promise comes before a rate.
