# F18: a restarted controller called no rescue without a majority

**Found by** an independent tester, a model, on real processes: 11 reachable access points stayed dark.

**Cause.** A controller watched for darkness only if it held a commit, which it can read only from a majority.

**Fix.** It watches without one, once the head-end runs an epoch. An alarm is safe without a commit, since the rescue is committed already.

**Test.** tests/simulation/test_without_a_majority.py.

**Cost.** None.
