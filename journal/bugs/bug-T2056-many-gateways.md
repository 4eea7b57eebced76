# T2056: with hundreds of gateways the air is slow, and the store loses its majority

**Found by** a tester (a model), on 44872c2e. **Open, and not worked on yet.** With 300 gateways in 2,000 relays the air ran at
0.25 of real time on 32 cores. Relays took 57 cores, the head-end 3.8 and the controllers 5.8, and a commit took 2 s.

**Cause.** Not profiled. A gateway is woken in every frame, and reports to every controller and head-end.

**Test.** None, since only a timing on 32 cores shows it. [T2051](bug-T2051-starved-controllers-kept-founding.md)'s fix may help
the store, which has not been measured.
