# T2: a head-end that restarted while only the leader could not reach it stayed dark

**Found by** an independent tester, a model, on real processes: everyone was dark until the cut was mended.

**Cause.** A new head-end takes its first epoch only with a proof for its nonce. Only the leader makes one, and only if it hears the head-end.

**Fix.** The first build of 0.3.0 had mended this case, by letting a follower that hears the head-end depose the leader. Now the status and the proof [go round the cut](bug-T3-leader-deaf-to-a-gateway.md), so the leader stays.

**Test.** tests/testbed/test_routes.py cuts each cable in turn, one way and both ways, and restarts a head-end behind a cut.

**Cost.** None beyond T3's.
