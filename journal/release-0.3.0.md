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

Figures marked † in the benchmarks page were measured between 3cb89ac and d4eea79.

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
