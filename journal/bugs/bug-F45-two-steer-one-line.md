# F45: a forwarded district on a thin line never settled

**Found by** an independent tester, a model, who tried the fix of F40 on real processes. It came from that fix. With the active head-end's cable cut and the gateway's line at 3 Mbps, the layers fell every 3 to 6 s, with freezes of 0.5 s, in 5 runs of 6.

**Cause.** The active one now hears that gateway, so both head-ends steer its line. At the first sign of any queue it capped the standby to the base layer, and kept its own step.
So it blamed a step that was never sent, or took the queue that its own cap had emptied for the line's wander.

**Fix.** The cap is always the active one's own step. That falls at the first sign of a queue only from the whole feed, which floods a line at once. A queue on the way up is left to stand, so the step that caused it is remembered.

**Tried.** Letting every queue stand that began after the forwarding did. That settled too, but in the simulator a sudden fall to 0.7 Mbps was then dark for 3.3 s in place of 2.7, with the standby 0.06 s away.
The first guess, that the standby should remember any step that a cap took back, was not tried: each moment of jitter would cost a layer for a minute.

**Test.** `test_f45_…` in tests/head_end/test_slow_lines.py, which failed without the fix. It replaces an expected failure that tested the first guess.

**Cost.** A step that is too much now queues for 0.1 s longer, as on a direct line. With the standby 0.06 s away, one such try froze the picture for up to 1.6 s in the simulator, against 1.1 s before. Settling can take 25 s there.
