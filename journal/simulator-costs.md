# What the simulator charges

Every simulated figure rests on `costs.py`. Three commits had cut it (dc3ef17, 1eb6e92, f25adaf) from timings on a quiet machine,
and four old fault cases passed only afterwards. So the costs were measured again by the wall clock, at a load of 12 to 42 on 32 cores:
1,887 planning jobs in cities of 3 to 9,000 relays, the store on real processes, and restarts in a real run of old-town.

| What | Slowest measured | Charged in 0.2.0 | Charged after |
|---|---|---|---|
| A repair in lantern-bay's storm | 96 ms | 87 | 117 |
| An improvement in nycmesh with weak links | 1.34 s | 0.63 | 1.39 |
| An improvement in metro | 6.2 s | 4.1 | 7.1 |
| A renewal in lantern-bay-tight | 3.08 s | 2.80 | 3.22 |
| A write of 900 rows, and of 9,000 | 21 and 62 ms | 20 | 30 and 70 |
| A commit after a member's death | 0.50 s | 0.42 | 0.53 |
| A commit after restarting all controllers | 0.95 s | 0.74 | 0.95 |
| A restarted head-end's first picture | 0.84 s | 0.5 | 0.85 |

The cut in the cost of a row, from 3 ms to 0.3, was right: a job that changed 889 rows took 137 ms. So was the controller's start
of 0.1 s. The cuts in the store's write, election and founding were not.

## The shape of the model

Relays alone do not fit. lantern-bay and nycmesh have as many relays, but lantern-bay has four times the links, and its slowest repair
takes 40% longer; so links have a term. Metro's improvements grow faster than its size, and a term in links that covered them would have
charged lantern-bay 0.85 s for 0.47; so the relays' term has a power, which begins at a thousand.

A wrong guess: that hubs are what makes a job slow. Cities of 300 relays with hubs of up to 90 improve in 0.11 s at most. It takes
hubs, size and loss together, and only that product is charged.

The head-end's start was first raised whole, to 0.7 s. But a real head-end's wait for the old lease runs while its encoder starts, so
that charged deep cities twice. The encoder now has its own cost. Either way a reboot over 60 hops broke promise 4, which 0.2.0's
figures had hidden.

## After the search took over the annealing

1,864 jobs were timed again at 2c71565, at a load of 27 to 66. An improvement now takes at most 0.17 s in lantern-bay and 0.61 s in
nycmesh with weak links, so its charge was about halved. A renewal in lantern-bay-tight took 5.9 s, a repair of 137 rows under loss
110 ms, and a short search in nycmesh 229 ms, so those rose. One job is left above its charge: a repair of 216 ms between two like ones
of 28 ms, which was probably the simulator's own garbage collection.

## After the fixes of 0.3.0

About 2,000 jobs were timed again, on a shared machine: the swarm's cities, old-town, three-hubs, lantern-bay-tight, nycmesh with weak links, and the start of lantern-bay's rain.
Only nycmesh, whose largest hub has 102 links, was too kind. A repair under loss took 331 ms for a charge of 119, and a search 455 for 302, or 325 without loss. So repairs and searches
now have the hubs' term too. One search of 396 in the swarm's cities took 401 ms for a charge of 152, and was not explained. Metro and renewals were not timed again.

[W67](bugs/bug-W67-charges-below-the-measured.md) later explained that search, and a rejoin of 5.6 s.

## Charging by counted work

With [windows](windows.md), two repairs in one city can differ tenfold, so no function of the city's size is both safe and close. The planner now counts its passes over the city, its rounds of annealing and its tries for slots.
825 jobs were timed in planner processes, at a load of about 50: single and mass failures and rain, in eleven cities of 60 to 4,000 relays and 24 of the swarm's. A linear program chose the lowest prices that cover every repair, search and improvement with 12% to spare.
The fixed parts, which W67 set for a busy machine, are unchanged. The median job of over 0.15 s is charged 1.8 times what it took. The hubs' term and the power are gone, since the counts explain them.

A first fit also had a fixed price for each draft and tree. I dropped those while looking for why four tests of a small city's quick repair failed. The fit was as close without them, and the cause was the window itself.
One of them then still missed by 1 ms of charge, because I had kept a repair's old 0.5 ms a row on top of the counted work. It now has the fitted price, 0.27 ms, rounded up.

## Restarts

One keeper that restarts 120 relays takes 0.9 s over the last of them, which W67 later added to the model. On one loaded machine, a city of 300 that reboots whole is back on the air after 0.9 to 1.7 s.

## The rules in 0.5.0

| What | Is charged |
|---|---|
| A message, and a write to the store | 10 ms, and 16 ms with 6 more for each thousand relays |
| An election, and joining the store | 0.3 to 0.5 s, and 0.3 to 2.7 s |
| Starting a relay or controller, and a head-end with its encoder | 0.1 s and 0.85 s |
| Starting many relays together | Up to 0.9 s, as measured for the 120th. That later ones take no longer is assumed. |
| A report that goes round a cut cable | 10 ms more, and none goes for the first 0.13 s |
| A repair, a search and a renewal | At least 80, 180 and 1,000 ms, and more by the work that the planner counts |

The first plan is free, since the air waits for it. The charges for planning cover the slowest of about 800 jobs timed on a loaded machine, and `python -m benchmarks.planning_costs` checks them.
They assume a core for each planner, and a keeper with a core for each 120 relays.
