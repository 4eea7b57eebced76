# T82: a start during a cable's cut ended the whole cluster

**Found by** an independent tester, a model, on real processes in network namespaces. With one of two gateways' cables cut, a restart of the air lit the other district, and after 30 s ended every machine's command.

**Cause.** Only a connection that ended was recorded as a cut. One that was never made left its district reachable on record, so the start waited for it and failed.

**Fix.** While a run without a scenario lacks video, it looks every 3 s for cables between two machines that have no connection. One that still has none 3 s later, with the same two processes live, is recorded as cut, and as mended when it connects.

A second tester's start still ended, as a district was dark for another cause (F48). So such a run now counts after 30 s if any access point has video, and the dark ones are an outage that fails its audit.

**Tests.** `test_t82_…` in tests/testbed/test_real_cuts.py, of which the first two failed without the fix. The tester's script passes, and after a mend the district lit and the audit was kept.

**Cost.** Such a start counts after 6 s of air time. A firewall that blocks every cable no longer ends the start: the log and the page name the cable instead.
A run with a scenario still fails, as it needs every machine.
