# F43: after spikes of delay, a line that turned thin was noticed only once leases had lapsed

**Found by** an independent tester, a model, who tried F35's fix on real processes. That fix had caused it. With no majority the picture stopped for 2.0 to 2.7 s, and once for 3.8 s.

**Cause.** Swings of up to twice a lease's slack were learnt as the line's own wander, so a queue could grow that long unnoticed.

**Fix.** Only a swing within the slack is learnt.

**Test.** `test_f43_…` in tests/head_end/test_slow_lines.py, which failed without the fix. The tester's script gave 0.1 to 0.6 s in four runs with no majority, and 0.1 s in two from before F35's fix.
On both builds the spikes often bring the rescue by themselves, and those runs say little. The two that stayed out of it, one of them a fifth run with smaller spikes, gave 0.6 and 0.5 s. F35's script still gives five layers.

**Cost.** A line whose round trip wanders by over 0.17 s is still taken for a thin one, and can be left on the base layer. Its leases would lapse in those swings anyway.
