# T792: on starved cores, deputies took the air from each other without end

**Found by** a developer, a model, who repeated an earlier sighting on real processes: two relay machines and three controllers on one core beside eight busy loops, and then the air's machine lost.

**Cause.** Voters waited a fixed 0.6 s for their hub. A deputy got about 2% of the core, which is enough to beat while it is idle. Once it ruled, its beats came 1 to 7 s apart, so the voters turned to the idle one, and then back.
The smaller quorum of T608 was suspected, but here the shards and the controllers wished too. What that did cause is [T790](bug-T790-two-quorums-depose-each-other.md).

**Fix.** A voter's wait doubles each time the air returns to a deputy, up to 9.6 s. It is 0.6 s again once a hub has kept up for 3 s. Deputies that are lost in turn are replaced as fast as before.

In one run of 90 s each, there were six takeovers before, the last after 77 s, and now four, the last after 39 s. Viewers had little either way, on so little CPU.

**Test.** The one named T792 in `tests/air/test_who_runs_the_air.py`.

**Cost.** A deputy that really dies just after such turns is replaced later.
