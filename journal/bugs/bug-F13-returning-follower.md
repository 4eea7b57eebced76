# F13: a follower that returned from a cut deposed a healthy leader

**Found by** an independent tester, a model: in 19 of 23 cuts from the other two controllers.

**Cause.** It still heard the gateways, so it stood. Its own member answered the read, and its swap lay in wait until the cut was mended.

**Fix.** A follower that reaches no majority of controllers does not stand, and once it does it first listens for twice the usual time. The cables notice a cut in three beats, before
the five that make it stand.

**Not built:** waiting longer after a failed swap, since the first swap is already on its way; and asking the others first, which adds a round trip to every failover.

**Test.** `tests/controller/test_leadership_faults.py`. The tester's script now gives 0 of 12.

**Cost.** A survivor stands about 0.3 s after its majority is back, while the store is being founded anyway. The simulator does not model that wait.
