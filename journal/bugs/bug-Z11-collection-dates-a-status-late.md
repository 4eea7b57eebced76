# Z11: a garbage collection could fail the test of a real run's testimony

**Found by** a developer, a model. On an overloaded machine the witness saw a real-time factor of 0.934 where the record had 0.994. That raised the question of what else could hold the witness up.

**Cause.** The witness dates each `/status` when it has read it, and may be 0.15 s late. In the suite it runs in a worker that has imported every test, where a full collection takes 0.25 s. One fell within this test in one of five runs, though at a harmless moment.

**Fix.** That test turns the collector off. The checker and its limits are unchanged.

**Test.** With a collection made to fall due just after a status was read, the test failed with "1.0, but 0.96 seen". With the fix it passed. That was done by hand.

**Cost.** None. A machine so busy that the witness waits 0.2 s for a core still fails the test.
