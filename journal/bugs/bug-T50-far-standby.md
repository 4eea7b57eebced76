# T50: a standby over 150 ms away never took over

**Found by** an independent tester, a model, on real processes. With 80 ms each way to the gateways and controllers, the city stayed dark once the active head-end died.

**Cause.** An arbiter counted as answering only if the claim that it had last answered was at most 15 frames old. So a long round trip looked like silence, and a head-end that hears no gateway does not stand.

**Fix.** Silence is counted from the answer's arrival, if the round trip is short enough for each grant to last until the next comes. Near arbiters are judged as before.
A slower one must not count: a head-end that stood on grants which it cannot use would keep the arbiters from the other.

**Tests.** Those named T50 in tests/head_end/test_slow_lines.py. The takeovers fail without the fix. The tester's script now gives a wait of 0.63 s.

**The same mistake elsewhere.** Leases allowed a fixed 5 frames for the cable, so a lone head-end 0.22 s from its gateway kept the city dark. Gateways now say how late their feeds are ([F24](bug-F24-thin-line.md)),
and past 10 frames the leader commits a lease that is so much longer. Its test is beside the others.

**Cost.** With such a line, every switch takes that much longer. The one that brings the longer lease is heard late, so relays lag at it. They do not collide, and [the record shows the line](bug-F24-thin-line.md#showing-the-line).

**What was left at first.** Past a round trip of 0.26 s no grant can be used, and the page and the record call that standby `too far`. A longer term would slow every takeover.

## Twice as far

A grant's term counted from the claim's own frame, so the way there used it up. It now counts from the claim's arrival, by at most a term more, and the grant says so.
A restarted arbiter's wait of one term still covers all that it granted, and near head-ends take over as soon as before. The exhaustive model now gives arbiters the time.

| Option | Why not |
|---|---|
| A longer term for all | Every takeover is slower. |
| A term that each claim asks for | Every restarted arbiter must wait out the longest that could be asked. |

**The limit** is now a round trip of 0.53 s. It is chosen, and not physics: every lease must allow for a standby's lag, so a farther one would slow every repair. The test at 0.15 s each way passes, and one at 0.24 s.
