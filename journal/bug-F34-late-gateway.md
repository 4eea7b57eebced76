# F34: a gateway whose line was over 1 s late was planned with, and its district stayed dark

**Found by** an independent tester, a model, who tried F29's fix on real processes.

**Cause.** F29's fix gave such a line no lease, but still counted its gateway as fed.

**Fix.** While another gateway is fed in time, a late one counts as unfed, and so gets the video by radio. If all are late, the lease is long enough for them, since late pictures are better than none.

**Test.** `test_f34_…` in tests/controller/test_leases_for_lines.py, which failed without the fix. The tester's script then saw no wait over 0.1 s.

**Cost.** A district that only the late gateway reaches is dark while another is fed in time. Its pictures would be too late to count.
