# F27: the next head-end flooded a thin line

**Found by** an independent tester, a model, who tried the fix of F24 on real processes. With 2.5 Mbps to the gateway, the city was dark for as long as it was watched after a takeover.

**Cause.** Each takeover or restart forgot what the lines had carried, and sent every layer. The claims waited in that queue, so the head-end lost its grant, stood down, and began the same again.

**Fix.** A standby hears the gateways' reports too, so it goes on from the layers that the other's lines carried. It measures its own lines anew, and adds a layer each second.
For a process that starts later, each feed says how many layers its line is given, and the gateway repeats that in its reports. Until the first report such a head-end sends the base layer.

**Not built.** Beginning every line on the base layer would have cost every restart some seconds of the upper layers.

**Tests.** Those named F27 in tests/head_end/test_slow_lines.py. On real processes, with `tc tbf` at 1 Mbps, a restart of the lone head-end was dark for all 15 s that were watched, and now for 1.7 s.

**Cost.** One field in each feed and report. After a takeover from a thin line to a wide one, the layers take up to 5 s to return. If the gateway restarts too, the line is flooded once, as in [F24](bug-F24-thin-line.md).
