# E45: one refused HLS segment kept the rest of a film off the air

**Found by** an independent tester, a model, on real processes. Object stores answer 403 for a file that they lack.

**Cause.** Since E38's fix only 404 and 410 were passed over. Any other lasting error ended the connection, and the next began at the film's start.

**Fix.** 403 is passed over at once. After any other, when the tries are spent, the segment is passed over if the stream's own address still answers.

**Test.** `test_e45_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** A segment that always gives 500 still costs 10 s in each lap.
