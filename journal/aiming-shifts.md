# Aiming shifts

## The problem

In tight cities of 900 relays a one-minute festival ended at the floor: the rota did not start, or it missed somebody.
[Fairness over time](fairness-over-time.md) had found that aiming at the worst-served did not pay. That was the search's fault.

Constants were chosen on 16 generated cities of 600 to 1,000 relays and 112 to 120 slots, and 8 of 60 to 400. *Replays* put generated
asks against four shifts, with no failure. *Nights* are festivals with the real controllers and cost model, but no radio. Both give the
worst-served rate in Mbps, with a standard error of 0.03 to 0.05, so small differences below are noise.

## The search

Traces showed that a few crowds decide everything. When one stuck, a trunk was cut with all that hung on it, often only because of the
colouring margin, while the real slots sufficed. The layer then grew back, a relay at a time, into the same jam.

| Replays | Mbps | CPU, s |
|---|---|---|
| The old search, 40 steps | 3.87 | 1.7 |
| The same, 120 steps (with debts by ask) | 3.99 | 4.8 |
| Branches laid again round past jams, margins waived, only relays near a jam moving, rings checked in batches | 4.02 | 0.75 |
| Without the memory of jams | 3.86 | |
| Without waiving margins | 3.88 | |
| With 200 steps, not 80 | 4.13 | 1.7 |
| Branches by the local planner's `best_path` (e1f415c), against 4.06 for aiming far | 3.90 | |

| Also tried | Result |
|---|---|
| Room for 4 or 3 standbys, not 5 | 3 gained 0.09, but 5.8% of senders were then exposed, against 0.9%. With 4 it was 2.8%, for no clear gain. Not kept. |
| One allowance for both margin and standbys | 5 to 8% exposed. Not kept. |
| Cutting back a copy of every overfull state, to keep it | Nothing, once jams were given time to clear. |
| A quarter of the worth spread evenly | Nothing. |
| Random scatter on the branches' costs | Small cities served 89% of the claims, not 77%. Large ones did not move. Kept. |
| Leaning each shift to one side | Nights 3.94 against 3.93, and 3.87 if it leans hard. Kept, because without it a town of 80 left both its ends to the second shift, and two tests failed. |
| Eight shifts a minute | +0.19, but they would break the limit on changes. |

## The policy

| Nights | Mbps |
|---|---|
| No rota | 3.60 |
| Before | 3.63 |
| The new search, and a low bar for starting | 3.78 |
| And a shift that was planned round a failure ends early when the links move | 3.85 |
| And debts by ask | 3.92 |
| The same with each access point's true debt, which the reports do not carry | 3.93 |
| As kept: only a link's return ends a shift early | 3.94 |
| As kept, but charged 8.9 s a search as before (half the runs) | 3.74 |

I expected debts to matter most. In replays they gave 0.02 to 0.05; only in festivals, where fewer can be served, were they worth their code.
A bar of a tenth did no better than a quarter, even on eight tighter cities, so the bar that fell as the night went on is gone.

The last line shows that over half of the gain is speed. A search takes 0.8 s at the median and 1.9 s at most, where it took 1.7 and 4.6 s.
It is charged 0.6 s and 3.6 s a thousand relays. The slowest used 46% of its charge; before, 59%. Shifts had also been paying for a re-plan,
1.35 s at 900 relays, because capped asks made the cost model see a floor of 5. Ordinary improvements during a rota still do.

## In the simulator

Fresh cities and seeds, 60 s, paired against 28c4576. Every run kept every promise.

| Runs | Worst-served, Mbps | Change | Over 0.02 worse | Longest outage, s |
|---|---|---|---|---|
| 32 festivals in 16 cities of 600 to 1,000 | 3.62 → 3.93 | +0.31 ± 0.03 | 3.45 → 3.41 | 0.73 → 0.74 |
| 8 calm runs, the same | 3.66 → 3.95 | +0.28 ± 0.08 | | |
| 8 storms, the same | 3.48 → 3.75 | +0.26 ± 0.08 | 3.48 → 3.41 | 1.73 → 1.92 |
| 8 festivals, 60 to 400 | 4.42 → 4.60 | +0.18 ± 0.10 | | 1.03 → 1.03 |
| 8 calm runs, the same | 4.68 → 4.84 | +0.15 ± 0.08 | | |
| 8 storms, the same | 4.37 → 4.56 | +0.19 ± 0.09 | 3.39 → 3.35, 4.55 → 4.44 | 1.37 → 1.46 |

lantern-bay, run last: its festival went from 3.60 to 3.87, and gave 3.60 and 3.78 with two other seeds. Its calm run of 30 s stays at 3.60.
Its storm went from 3.28 to 3.41, and the longest outage in it from 1.20 to 1.88 s.

The price is that of any rota, now paid by more cities. In large festivals the worst 5 s fell from 3.17 to 2.82 Mbps, and the most unasked
changes a minute, failures included, rose from 2.9 to 6.3. One calm run of the eight, and two of four more that lasted 150 s, reached the limit of 4.
In the one that I traced a change went uncounted by the ledger. I guessed that the ask before it had not been reported yet; the last row below is the likelier cause.

## What the checks found afterwards

| Found | Cause | Change |
|---|---|---|
| A shift's job crashed in about one run in a thousand | With no claim left unlit, the branch went to relay 0, even if it was dead | No branch is laid |
| Five unasked changes in the minute after a mend, in 3 of 44 runs | The ledger skipped every commit whose links differed, and poor links come and go for half a minute after a loss | Only a break excuses changes. All 44 pass. |
| Five in a calm minute | Relays that kept the layer lost it for a moment at the switch | See [bridging a switch](bridging-a-switch.md) |

lantern-bay now runs the rota too, so it misses two targets that it had met: a raise is granted late where it used to be refused, and a repair
can be followed by a shift that changes most rows. Raising the bar until that one city fell below it would have been tuning to it.
