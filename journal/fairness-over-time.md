# Fairness over time

## The problem

The worst-served rate is the lowest time average, and it sat at the floor (3.6 Mbps) in nearly every run. Airtime above the
floor went to whoever was cheapest, near a gateway, all night. Giving it to the worst-served in turn should lift them, but
only if *all* who are persistently short can be reached, with at most 4 unasked changes a minute for anyone.

## Can the next layer reach anybody?

One path of the next layer to each of 25 random relays, everyone keeping the floor. The last column re-anneals the whole
backbone for each of 6 relays, with 6 slots left for standbys.

| City (relays) | Free slots | Moving neighbours' slots | Borrowing rings | And standbys | Whole re-plan |
|---|---|---|---|---|---|
| old-town (60) | 0 | 0 | 25 | 25 | 6 of 6 |
| harbor-district (200) | 0 | 0 | 9 | 10 | 6 of 6 |
| generated town (900) | 3 | 7 | 10 | 25 | 6 of 6 |
| lantern-bay (900) | 1 | 2 | 4 | 18 | 6 of 6 |
| lantern-bay-tight (900) | 1 | 1 | 1 | 2 | 1 of 6 |
| nycmesh (954) | 3 | 7 | 7 | 15 | 3 of 6 |
| generated ring (200, 80 slots) | 0 | 0 | 2 | 5 | 0 of 6 |

A local path changes up to about 50 rows and takes up to 0.25 s. A re-plan changes about 80% of the rows, and takes 0.2 s of
CPU at 60 relays, 0.7 s at 200, and 1.5 to 3 s at 900.

Two guesses were wrong. A small moving branch was the plan, but it reaches few relays unless it eats the standbys. And tight
cities were expected to gain most, but there some relays cannot be reached even one at a time.

## How long a shift?

Generated asks replayed against a sequence of re-plans, 60 s, two seeds, no radio. The floor is 3.6 Mbps.

| Shift | harbor-district | three-gates | lantern-bay | Most changes at a relay |
|---|---|---|---|---|
| 5 s | 4.24, 4.52 | 4.19, 4.20 | 4.00, 3.86 | 8 to 10 |
| 8 s | 4.00, 4.34 | 4.14, 4.04 | 3.92, 3.86 | 6 to 8 |
| 15 s | 4.49, 4.37 | 3.94, 4.14 | 3.72, 3.66 | 4 |

Only the last keeps the limit, and it loses little except on lantern-bay. The ledger then holds each relay to 3, not counting
a first rise toward its ask. Knowing each access point's own debt, rather than its relay's, made no clear difference on four
cities, so the reports stayed as they were. Claims worth four times as much stopped the annealer converging at 900 relays.

## In the simulator

Worst-served Mbps, before → after, one figure for each seed of `lanterncast generate KIND` (60 s). Every run kept every
promise, and no calm run had over 3 unasked changes a minute. The first calm and storm seed ran before the last tuning.

| City | Calm | Festival | Storm |
|---|---|---|---|
| old-town | 3.60 → 4.71, 3.76 → 5.02 | 3.60 → 4.25, 3.54 → 4.61, 3.60 → 4.07, 3.70 → 4.51 | 3.86 → 4.24, 3.68 → 4.01 |
| town of 150 | 3.91 → 4.42, 3.60 → 4.46 | 3.94 → 4.24, 3.70 → 4.06, 3.60 → 4.55, 3.60 → 4.25 | 3.91 → 4.33, 3.60 → 4.03 |
| harbor-district | 3.60 → 4.22, **3.60 → 3.60** | **3.60 → 3.54**, 3.60 → 4.13, 3.60 → 3.91, 3.54 → 4.08 | 3.46 → 4.14, 3.52 → 3.65 |
| river of 600 | | 3.60 → 3.76 | |
| town of 150, 60 slots (no rota) | 2.00 → 2.00 | 2.00 → 2.00 | 1.94 → 1.94 |
| lantern-bay (no rota), its own scenario | | 3.60 → 3.60 | |

The two in bold are the risk of a short run: one relay is missed by every shift. A 300 s calm run of old-town gave 4.95.

## What failed on the way

- **Festivals gained nothing at first** (harbor-district 3.60 → 3.57). The busiest relay carries the shift, and a repair
  drops its layer. So a broken shift is replaced at once, and that change is charged to the failure, not to the budget.
- **lantern-bay lost.** With the rota forced on, calm stayed at 3.60 and festival fell from 3.46 to 3.39 (an earlier
  planner). A shift serves 37 to 50% of its relays, so a minute's shifts miss somebody, who meanwhile has no ring. Hence the
  rota begins only with a wide shift. The first bar, 45% of 300 relays rising to 57% of 900, was set with lantern-bay in view.

## Which cities? Measured again, on generated ones

The real controllers and cost model with no radio (a relay has what the running plan's senders would bring it), the rota forced
on, 60 s, the mean of three seeds. Without the rota every festival gave 3.55 to 3.60.

| City, slots | First shift serves | Calm | Festival |
|---|---|---|---|
| town of 900, 120 | 68% | 4.25 | 3.92 |
| strip of 300, 120 | 61% | 4.05 | 4.02 |
| town of 400, 120 | 59% | 4.23 | 3.98 |
| another town of 900, 120 | 58% | 4.20 | 3.76 |
| river of 900, 114 | 53% | 3.84 | 3.80 |
| the first town, 115 | 41% | 3.78 | 3.57 |
| the other town, 114 | 38% | 3.60 | 3.61 |
| town of 400, 112 | 32% | 3.61 | 3.72 |
| river of 900, 110 | 28% | 3.65 | 3.67 |

Width decides, and size hardly matters. So the bar is now a half: two shifts can go round, twice in a minute. Narrower ones
need longer, so the bar falls as the night goes on, to a quarter. Over 300 s that took the last three cities from a mean of
4.40 to 4.54 in calm and to 4.44 in a festival (one seed each).

**Shifts were being thrown away.** At 900 relays a search takes seconds, and in a festival the links moved during most of those
in the second half minute. Repairing the overtaken shift takes milliseconds. On three cities of 900, four festivals each, it gave
3.77 against 3.58. In `simulate` one festival each went from 3.54, 3.51 and 3.60 to 3.88, 3.59 and 3.72, with the longest outage within
0.04 s of what it was. Storms gave 3.65 against 3.48 over nine runs with no radio, but the one in `simulate` fell from 3.41 to 3.25.
Part of all this is the cost model, which had charged a shift 2 s for its rows on top of its search. These figures charge 4.3 s for a shift
at 900 relays. One search then took 4.8 s on a crowded machine, so the charge is now 5.1 s, and nine of those festivals give 3.71, not 3.83.
Cities of 60 to 300 did not move on average (4.15 and 4.14 over 32 festivals with no radio), though single runs differ by up to 0.5.

**lantern-bay, run last, did not gain**: 3.60 in calm and festival and 3.40 in storm, as before. Its shifts are just under the bar.
In one of eight seeds with no radio one passed it, and then calm gave 3.82 and festival 3.57. A shift roughly doubles the
relays' CPU for a second, so on a machine that only just keeps up it can also cost real time.

A few single runs made the new bar look worse on small cities, so both versions (b15d6c2 and 86b9923) ran on fresh generated ones:

| Pairs | Change in the worst-served rate, Mbps | Change in the longest outage, s |
|---|---|---|
| 48 festivals of 60 to 200 relays, real processes | 0.00 ± 0.02 | −0.01 ± 0.02 |
| 48 festivals and 16 storms of 900 relays, simulated | +0.03 ± 0.02 (from −0.49 to +0.51) | +0.01 ± 0.02 |

So in a one-minute run the gain is barely above the noise, and storms lean the other way. It stays because the rule no longer
comes from a shared mesh.

## Why a rota could end under the floor

With that bar, lantern-bay's festival ended at 3.43 to 3.45 in two runs of five, where a fixed plan holds 3.60. The annealer treated
rings as waste, and they were put back only if room was left. So in a shift one sender had, on average, 470 of 900 relays hanging on it.
Each trunk failure cost them about 0.05 Mbps over the minute, and one that no shift reached had nothing to set against that.

I had assumed that rings and the next layer could not both leave the gateway. They can, if the annealer shapes the backbone round both. It now
refuses any move that leaves more relays hanging on one sender, beyond a tolerance. On twelve cities of 900, a shift served 41% of
the relays with every ring and 43% with none.

Worst-served Mbps, with the real controllers and head-end but no radio, 60 s, on generated cities. In brackets, the runs that ended over
0.02 below the same run with no rota. A search is charged 2 s a thousand relays without rings, and 3.5 or 4 s with them.

| Shifts keep | 48 festivals, 60 to 300 relays | 48 calm runs, the same | 48 festivals, 700 to 900 | 32 calm runs, the same |
|---|---|---|---|---|
| No rota | 3.86 | 4.12 | 3.60 | |
| No rings | 4.33 (2) | 4.74 | 3.72 (9) | 3.88 |
| Every ring (ebc987e) | 4.07 (0) | 4.40 | | |
| Rings round over 100 relays | | | 3.70 (4) | |
| The same, with the bar at a quarter from the start | | | 3.70 (5) | |
| Rings round over 100, and no mended shift with an open one (kept) | 4.31 (0) | 4.66 | 3.70 (2) | 3.80 |

A small city is one crowd, so its rings take the next layer's slots, and it needs them least, because everyone gets a turn. Hence a number
of relays and not a share. On other cities 60 was a little safer at 900 relays and 150 gained a little more at 150 to 450; 100 lies between.

In `simulate`, with the same charge for both, festivals in eight more towns of 900 went from a mean of 3.58 to 3.81. Each gained. Four had
ended under 3.60, and now none did. lantern-bay, run last with the bar lowered so that the rota starts, went from 3.45, 3.47 and 3.64 to 3.60 in all three.

The price is about 0.08 Mbps on a calm night, and a search that takes twice as long, since each move is checked against the whole backbone.
Half as many steps cut a shift from 42% to 30%. Checking only the moves that look risky from close by saved an eighth of the time, and was not kept.
It is still no guarantee: a second failure can come while the first has left a ring open, and the worst such run lost 0.09.

## Aiming at the worst-served only

Few access points ask for the top layer nearly all the time, so thin branches to just those looked better than wide shifts.
Nothing of the kind paid. These are replays of generated asks against shifts, on cities of 400 to 900, 12 to 15 runs a line; the
standard error is about 0.07.

| Tried | Worst-served Mbps | The kept design, same runs |
|---|---|---|
| Each access point's true debt, sharper claims, and new branches toward the deepest debts every other step | 3.92 to 4.02 | 3.96 |
| The same with debts inferred from the reports, which count asks but do not say whose | 3.89 | 3.96 |
| The first, annealing for 70 steps and not 40 | 4.10 | 3.96 |
| Relays in order of debt, each a hard constraint, annealing until it fits or is given up | 3.91 | 3.93 |
| The same with true debts, and with inferred ones | 3.98, 3.87 | 3.93 |

In the two tighter cities hard constraints fitted any three relays at once about five times in six, but ten hardly ever. My reading is that the cost lies
in the trunks out of the gateway and not in the twigs: a dozen scattered relays need as many trunks as the whole city does. With true
debts the ordered search served 80% of the ten deepest, where the kept one serves 59% of its own ten, but the rest then set the minimum.
These were sketches, and were never committed. With a better search aiming did pay: see [aiming shifts](aiming-shifts.md).

## The price, in cities on the rota

| | Before | After |
|---|---|---|
| Raises above the floor that are ever granted | 0 to 16% | 8 to 61% |
| `ask_to_service_p99_s`, over those granted | mostly under 2 s, as few were | 6 to 35 s |
| Unasked changes a minute in a festival, failures included | 2 to 3 | 4 to 11 |
| Rows changed within 3 s of the busiest relay's failure | the repair's | most, when a shift follows |

These figures are from before shifts kept their large rings. Small ones still get only the room that is left, so a failure more
often drops a small district to the base layer for about a second.
The 2 s target for raises cannot hold along with shifts: a raise that used to be refused is now granted late. The
worst-served rate is the headline, so it wins.

Of 40 random single failures in old-town during a shift, none cost a base-layer picture. The median one cost 2.5 bystanders
a layer, since a repair takes its room from the shift.

## The end of the rota

The rota was deleted in fc1e748; 39daf4a is the last commit that has it. It gained 0.1 to 0.3 Mbps. It cost local repair (one cut link
changed 741 of 900 rows), made raises wait over 30 s, and flipped viewers' layers. A thinner top layer gives everybody the same airtime all the time.
With the rota gone, a seeded simulation of old-town's festival gave the same record, byte for byte, before and after the packages were rearranged (5beca76).
