# T2056: with hundreds of gateways the air is slow, and the store loses its majority

**Found by** a tester (a model), on 44872c2e. With 300 gateways in 2,000 relays the air ran at 0.25 of real time on 32 cores, commits took 2 s, and the store kept losing its majority.

**Partly fixed.** The store, the commits and the viewers now meet their targets. On a quiet Xeon three runs reached 0.989, 0.972 and 0.979 of real time, and on an EPYC 0.66 to 0.76 ([all runs](../where-the-time-goes.md)).

**Cause.** The cables' beats, the hub's batches, the slot table and the answers to booting gateways each grew with the square of the gateways, or nearly. Each gateway was also woken over 200 times a second.

**Fix.** [Many gateways](../many-gateways.md) has the gateways' and the head-end's part, with what failed. [The controllers' part](../controllers-of-large-cities.md) is apart.

| 400 gateways, five controllers and 46 s of air, on 24 cores beside a load of over 100; one run each | 44872c2e | 7150f62e | Target |
|---|---|---|---|
| The air took, s | 316 | 50.5 | 46 |
| Its worst 5 s | 0.105 | 0.71 | 0.98, on 32 quiet cores |
| A commit, ms: typical and slowest 1% | 2,849, 5,283 | 68, 169 | 200 for the second |
| The majority was lost | Again and again | Never | Never |
| Base-only share, % | Not audited; 50 on another seed | 0.23 | 2 |
| Cores | Not metered; 152 to 247 on another seed | 16.4 | |

**What it cost.** Only cities of more than 16 gateways change. From 49 on:

- leases are 3 frames longer, and a gateway's facts wait up to 0.14 s, unless they are alerts;
- a gateway counts as silent after 0.48 s and not 0.16, and its reports go round a cut cable after 0.3 s and not 0.09;
- a line that suddenly becomes very thin can darken its viewers for 0.9 s.

It also brought [F2623](bug-F2623-a-feed-lost-as-the-cadence-shortens.md), which is fixed.

**Tests.** They count, and time nothing: tests/head_end/test_many_gateways.py and test_fan_out.py, tests/net/test_routes.py and test_polling.py, tests/air/test_repeats.py, tests/simulation/test_wards.py and tests/controller/test_many_gateways.py.
The expected failure is in the first. It shows one thing that still stands in the way: all the gateways that send wake in the same frame.
