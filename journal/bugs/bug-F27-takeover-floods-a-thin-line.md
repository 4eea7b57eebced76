# F27: the next head-end flooded a thin line

**Found by** an independent tester, a model, who tried the fix of F24 on real processes. With 2.5 Mbps to the gateway, the city was dark for as long as it was watched after a takeover.

**Cause.** Each takeover or restart forgot what the lines had carried, and sent every layer. The claims waited in that queue, so the head-end lost its grant, stood down, and began the same again.

**Fix.** Each feed says how much its line is given, and the gateway repeats that in its reports. The next head-end goes on from there, measures its own lines anew, and adds a layer each second.
One that has restarted sends the base layer until the first report. At first a standby only judged the other's lines by itself, which missed a lone head-end and [F30](bug-F30-restarted-standby-floods.md).

**Not built.** Beginning every line on the base layer would have cost every restart some seconds of the upper layers.

**Tests.** Those named F27 in tests/head_end/test_slow_lines.py. On real processes, with `tc tbf` at 1 Mbps, a restart of the lone head-end was dark for all 15 s that were watched, and now for 1.7 s.

**Cost.** One field in each feed and report. After a takeover from a thin line to a wide one, the layers take up to 6 s to return. If the gateway restarts too, the line is flooded once, as in [F24](bug-F24-thin-line.md).
