# T742: slow swaps were thrown away (partly open)

**Found by** a tester, which is a model. With syncs of 1.4 s, a restart of the head-end and the gateway was dark for 9.0 and 9.4 s. With 4 s nothing was committed, which was left of Z500.

**Cause.** The deadline only doubled after each swap that it had cut short, and never passed 8 s. Followers also took a leader that waited for its disk for dead.

**Fix.** A deadline is put off while the controller's own disk is slow and too few others have the write either. One whose disk alone is slow still fails in 1 s, and stands aside. A follower does not stand during a slow write of its own, or for as long again, up to 3 s.
With syncs of 4 s, two cuts were then each repaired in 8 to 9 s, with no change of leader. The tester's case took 6.1 s.

**Open.** That is the time of two swaps. By reading, the leader retakes the lead as the gateway returns, and then proves its epoch to the head-end. One swap alone is over 3 s once a sync takes 1.5 s, and a drain waits for one too.

**Weighed, and not built.** The proof changes nothing, so it could be a compare in etcd with no new revision, which needs no sync. Retaking the lead would still take two syncs of 1.4 s, and can begin only once the gateway is back. So the outage would stay over 3 s.

**Test.** `test_t742_` in `tests/store/test_slow_disks.py`, beside the expected failure, and in `tests/controller/test_leadership_faults.py`.

**Cost.** A leader that dies just after a slow write is replaced up to 3 s later. On slow disks a request may go unanswered for about a minute.
