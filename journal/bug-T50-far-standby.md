# T50: a standby over 150 ms away never took over

**Found by** an independent tester, a model, on real processes. With 80 ms each way to the gateways and controllers, the city stayed dark once the active head-end died.

**Cause.** An arbiter counted as answering only if the claim that it had last answered was at most 15 frames old. So a long round trip looked like silence, and a head-end that hears no gateway does not stand.

**Fix.** Silence is counted from the answer's arrival, if the round trip is short enough for each grant to last until the next comes. Near arbiters are judged as before.
A slower one must not count: a head-end that stood on grants which it cannot use would keep the arbiters from the other.

**Tests.** Those named T50 in tests/head_end/test_slow_lines.py. The takeovers fail without the fix. The tester's script now gives a wait of 0.63 s.

**Cost.** None.

**What is left.** Past a round trip of 0.26 s no grant can be used, and the page does not say so. A longer term would slow every takeover.
