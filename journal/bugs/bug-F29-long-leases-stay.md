# F29: a congested line left the whole city with leases of over 10 s

**Found by** an independent tester, a model, on real processes. One of two gateways' lines was congested for 30 s, and then recovered or lost its gateway. Any later failure that needed a new plan was dark for over 10 s.

**Cause.** [T50](bug-T50-far-standby.md)'s fix lengthened the lease by the lag of the slowest line. That had no bound, it counted dead gateways, and only a longer lease was worth an epoch. A repair waits out the lease before it.

**Fix.** Only a live, fed gateway whose feeds take under 1 s counts, since later pictures are of no use. A lease that is over 17 frames longer than needed is now worth an epoch too.
The same mistake kept the 0.4 s for bursts after they had ended.

**Cost.** One more epoch when a line clears. While a line is steadily slow, every repair still waits up to 1 s longer.

**Tests.** tests/controller/test_leases_for_lines.py, all of which failed without the fix. The tester's two scripts waited for the lease to grow, so copies congested the line for 40 s. Both saw a wait of 0.2 s.
[F24](bug-F24-thin-line.md)'s fix, by which a growing queue lengthens no lease, was in too.
