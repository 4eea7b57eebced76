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

**With two head-ends the air still waits for the active one.** I profiled it with 400 gateways on 14 cores, which other work shared. Each figure is from one run.

Its main thread was idle for 2% of the time. In 25 s it computed for 11.6 s and waited 8.8 s for a core. It reads about 100 reports and grants in a frame, and 46% of its samples were in system calls.
Each of those hands the interpreter to one of the encoder's seven threads. A single write to the hub took 0.6 ms, and one of a picture's rows over 1 ms. Where waking a thread costs more, so would all of these. That is my guess for the EPYC, on which I could not run.

| | 2,000 relays: before, after | 640 relays: before, after |
|---|---|---|
| The air's worst 5 s | 0.53, 0.51 | 0.81, 0.80 |
| The hub waited for the head-end, s | 20.5, 21.6 | 11.8, 10.8 |
| Pictures that the encoder lost, a second | 0, 1.6 | 1.3, 7.5 |

*After* had three changes, and the standby's copies of pictures, which were other work. Claims go by the thread that sends the feed, and in the same write. Who answers is worked out once a frame, where it was about eight times. And gateways were read without giving up the interpreter, which took those reads from 27% of the samples to 6%.
**The air gained nothing.** The first two changes are kept, since they only remove work. The third probably starved the encoder, and is [a patch](../paths/reading-gateways-without-giving-up-the-interpreter.patch). A trial of a shorter switch interval was spoilt by other load.
What is left to try is an encoder in a process of its own, and fewer grants from gateways while the two head-ends hear each other.

**Tests.** They count, and time nothing: tests/head_end/test_many_gateways.py and test_fan_out.py, tests/net/test_routes.py and test_polling.py, tests/air/test_repeats.py, tests/simulation/test_wards.py and tests/controller/test_many_gateways.py.
The expected failure is in the first. It shows one thing that still stands in the way: all the gateways that send wake in the same frame.
