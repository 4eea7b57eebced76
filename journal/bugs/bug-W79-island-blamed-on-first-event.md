# W79: relays with no path in the mesh were charged to an unrelated event

**Found by** an independent tester, a model. Any event in a run's first second was given an island's darkness for the whole run.

**Cause.** Blame looks for the failure that took a relay's last path. An island never had one, so the search fell through to "the gravest of the last few seconds".

**Fix.** A relay that the mesh joins to no gateway is nobody's to lose, even if an event kills it or cuts one of the island's own links. The operator's page asks the same code.

**Tests.** `test_w79_*` in tests/audit/test_overlapping_failures.py.
