# F27: the next head-end flooded a thin line (partly open)

**Found by** an independent tester, a model, who tried the fix of F24 on real processes. With 2.5 Mbps to the gateway, the city was dark for as long as it was watched after a takeover.

**Cause.** Each takeover forgot what the lines had carried, and sent every layer. The claims waited in that queue, so the head-end lost its grant, stood down, and began the same again.

**Fix.** A standby hears the gateways' reports too, so it goes on from the layers that the other's lines carried. It measures its own lines anew, and adds a layer each second.

**Test.** `test_f27_…` in tests/head_end/test_slow_lines.py. Without the fix the simulated city never lit again, and with it in about 1 s.

**Still open.** A lone head-end that restarts knows nothing of its lines. The tester saw 2.6 to 5.9 s, and the test's expected failure has 3.5. Beginning every line on the base layer would cure it, and cost every restart some seconds of the upper layers; that was not tried.

**Cost.** After a takeover from a thin line to a wide one, the layers take up to 5 s to return.
