# F33: controllers that restarted took away the lease that a slow line needs

**Found by** an independent tester, a model, who tried F29's fix on real processes behind a line of 0.4 s.

**Cause.** A new controller counted a lag of 0 among each line's first twenty reports. Since F29's fix a lease that seems too long is worth an epoch, so it committed a short one, and the stamps arrived expired.

**Fix.** Only reported lags count.

**Test.** `test_f33_…` in tests/controller/test_leases_for_lines.py, which failed without the fix. The tester's script then saw no wait over 0.1 s.

**Cost.** A controller that starts while a queue is passing may lengthen the lease for a moment.
