# W7: a failure's cost was too low, or charged to another failure

**Found by** earlier checks from outside, by models: 5 dark for 77, and "nobody went dark" with 29.

**Cause.** The page charged darkness by when it was reported, and relays report a break up to a second after it began.

**Fix.** The first build of 0.3.0 has the page and the audit divide darkness by cause, with one piece of code (blame.md), and counts it from when it began. W8 and W9 were what it had left.

On old-town's festival, with real processes, page and audit now count the same access points for each of the three failures, and their longest spells are within 0.2 s.

**Tests.** Those that name W7 in `tests/web/test_operator_costs.py` and `test_operator_monitor.py`. They failed when darkness went to the latest failure, or was counted from its report.

**Cost.** A line's cost can grow for 5 s after its failure.
