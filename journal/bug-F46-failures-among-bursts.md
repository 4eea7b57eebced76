# F46 (open): two short failures among light bursts hold a branch on the base layer

**Found by** an independent tester, a model, on real processes: 2% loss in bursts of 50 ms, a pause of 0.8 s, and a restart 3 s later. Those beyond had the base alone for the 17 s that were left. With no bursts, or one failure, they had five layers within 0.4 s.

**Likely cause.** Among bursts a relay cannot tell a failure's changes from theirs, so those spend its four a minute, as in F9.

**Fix.** None was tried.

**Test.** An expected failure in tests/simulation/test_heavy_loss.py.
