# T686: a line that still carries the base layer can starve viewers for over 3 s

**Found by** an independent tester, a model, on real processes in network namespaces. With two head-ends and a fall to 0.7 Mbps, viewers starved for 4.4 s in 3 of 4 runs.
With one and 0.55 Mbps, outages were 3.1 to 4.1 s in 3 of 4. `audit` often added `ragged-switch` and `running-rows-rise`. At 1.6 Mbps two runs passed, one with 2.86 s.
The air ran at 0.7 to 0.93 of real time.

**Cause.** Not traced. The line stayed full for 3 to 7 s after the fall. The tester suspects that `Lag.start_afresh` takes a queue for length, and that a new active head-end offers all layers again.

F280's fix did not cause it. With two head-ends, three more runs starved for 2.1, 2.8 and 3.2 s after that fix, and 1.6, 2.7 and 3.2 s before it. Two of those after it also had over four layer changes.

**Open.** No fix has been tried. It has no test, since the simulator's throttled line starves for only 1.3 to 1.9 s at those rates.
