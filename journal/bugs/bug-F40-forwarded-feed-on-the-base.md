# F40: a cut cable kept a district on the base layer, if the standby was 70 ms away

**Found by** an independent tester, a model, on real processes: one layer for 38 s of 40, on wide lines.

**Cause.** The feeds that the standby forwarded were later than the direct ones had been, and the active head-end took that for a queue. It would have learnt better in 10 s. But once the cut was on record,
it dropped that gateway's reports even when they came round by a controller, so it never heard again. That also hid the district from its lookout.

**Fix.** Only isolation stops a message that comes by another way. With that alone the district had the base layer for 12 s. So while it forwards, the active one also takes the standby's distance off the reported lag.
That distance is the age of the standby's word, which a queue on the gateway's line does not change.

**Tests.** `test_f40_…` in tests/testbed/test_routes.py and in tests/head_end/test_slow_lines.py, which failed without the fixes. The tester's script now gives five layers in all 40 s.

**Cost.** On real processes a cut that a scenario orders now lets reports go round, as a real one does. The simulator still drops them.
