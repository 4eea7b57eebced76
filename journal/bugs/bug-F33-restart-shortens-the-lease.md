# F33: controllers that restarted took away the lease that a slow line needs

**Found by** an independent tester, a model, who tried F29's fix on real processes behind a line of 0.4 s. They committed a short lease, and a long one 0.4 s later. Nobody went dark in those runs.

**Cause.** A new controller counted a lag of 0 among each line's first twenty reports. Since F29's fix a lease that seems too long is worth an epoch, so it committed a short one, under which stamps would arrive expired.

**Fix.** Only reported lags count.

**Test.** `test_f33_…` in tests/controller/test_leases_for_lines.py, which failed without the fix. The tester's script sees no wait over 0.1 s, with or without it.

**Cost.** A controller that starts while a queue is passing may lengthen the lease for a moment.

**A wrong guess beside it (F34, withdrawn).** A developer, a model, took another of the tester's scripts for a find. It made a gateway whose line is over 1 s late count as unfed, and gave the lease that lag if all were so late.
But the script had never shown darkness, since the city routed round that gateway in 0.4 s. And a lone gateway 1.2 s late was dark with the change as without it. It was taken out again.
