# Z1742: a simulation held every plan that it had committed

**Found by** a model, in the samples of a six-hour simulation. The command grew by about 1 MB in each simulated minute of 100 relays.

**Cause.** `Simulation.commits` was a dictionary that tests and the swarm read afterwards.

**Fix.** It holds the newest 32, and reads any other back from a temporary file. Forgetting the old ones was the other choice, but a test that looks at all commits would then have checked fewer without failing.

**Test.** tests/simulation/test_commit_log.py.

**Cost.** Each commit after the 32nd is written once.
