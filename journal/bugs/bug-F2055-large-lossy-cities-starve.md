# F2055: two large lossy cities starved relays for 3.4 and 3.8 s (three causes fixed, one case not repeated)

**Found by** a tester (a model), in simulated cities of 2,000 and 4,000 relays with many gateways. One starvation was behind a link at 93% loss. The other was among hundreds of roofs that were returning from a power cut. Neither city was at hand.

**How it showed again.** In lossy cities of 900 and 2,000 relays a district of 100 or 250 was killed with the leader, and its roofs were restarted one by one. Six of twelve such nights broke promise 4, by up to 3.53 s. So did two of three real runs with 400 gateways, by up to 3.77 s.

**Causes and fixes.**

1. Repairs led through the inside of the dead district, which nobody can report. [The leader now doubts it](../missing-relays.md). Of twelve new nights three broke the promise without that, and none with it. The real run with 400 gateways then had an outage of 1.93 s. That entry has the failed attempts and the cost.
2. A ward for each of 400 gateways made every table so long that it filled one-slot senders for over a second. With [shared wards](../many-gateways.md#wards), one city's longest starvation fell from 3.5 to 3.8 s in four runs, to 1.9 and 1.4 s in two.

**Still open.** The starvation behind a link at 93% loss has not been repeated, so it has no test. [Fades in small towns](bug-F1800-a-real-festival-starves.md) do not show it. One night of an earlier build may be of that kind. A roof that had been fed over unusable links, and so never said that it was dark, was moved behind senders of one slot that were a second behind. It starved for 3.05 s. The same night now has 2.13 s, but nothing was aimed at that.

**A third cause, from a real run.** metropolis-4k with 72 gateways, on weather of seed 8017, lost 250 roofs at once. It ran at 0.983 of real time, and two relays starved for 3.02 and 3.25 s from then on. Each repair took 0.9 s, and the first three plans still led through the dead. [A patch now overtakes a slow repair](../a-patch-overtakes-a-repair.md). That run has not been repeated on real processes.

| Simulated: longest outage or starvation, s | Before | After |
|---|---|---|
| That city, and the same 250 roofs | 2.12 | 1.62 |
| Another 250 of its roofs | 2.94, with a rescue | 2.86, with none |
| Three more districts, while a patch was charged 0.04 s less | | 0.84, 1.56, 0.92 |
| New nights 11, 12 and 13 of many-gateways.py: 2,000 relays, with 100, 200 and 100 gateways | | 1.73, 2.59, 2.46 |

Those nights had no rescue. Their base-only shares were 0.41, 0.31 and 0.29%, and their worst-served rates 1.87, 2.53 and 3.07 Mbps.

**A lead.** The 2.59 s was at a roof that had just restarted inside the dead district. When it said that it was blank it ceased to be unheard, and so left the patch. It came back into it only once it was overdue.

**Tests.** tests/controller/test_missing.py and test_slow_repairs.py, and `test_f2055_...` in tests/planner/test_patch.py.

**On real processes.** The night of 4,000 relays and 72 gateways was run once more at 30459e8c, on the quiet Xeon. It kept every promise at a factor of 0.985, and its longest starvation was 2.67 s, where it had been 3.25. The worst-served rate was 1.75 Mbps, where it had been 2.10. Each is one run, so neither the cure nor that cost is shown.
