# F37: with no majority, a far standby took over and the city stayed dark

**Found by** an independent tester, a model, on real processes: dark for 14.6 s of 15, with a round trip of 0.2 s.

**Cause.** Leases allowed only for the active head-end's line. The successor's stamps arrived expired, and only a commit can lengthen a lease.

**Fix.** Gateways also report how old the head-ends' claims are, and the leader allows for that as it does for late feeds. So the lease is long enough before it is needed.
A standby that is dead, or so far that no grant could be used, does not count. A head-end cannot lengthen a lease by itself, since its successor would not know how long to wait.

**Tests.** Those named F37 in tests/head_end/test_slow_lines.py, which failed without the fix. The tester's script now gives 0.5 s.

**Cost.** One field in each report. While a standby is over 0.1 s of round trip away, every switch, and so every repair, takes about that much longer. A line that becomes slow only after the majority is lost is still not allowed for.
