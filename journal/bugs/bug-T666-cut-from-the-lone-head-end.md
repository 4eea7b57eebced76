# T666: a cut between only the air's machine and a lone head-end darkens the city

**Found by** an independent tester, a model, on real processes in network namespaces, in 2 of 2 runs. `audit` takes it for a head-end that is down.

**Cause.** The head-end gets no ticks. It asks for a deputy, but it alone is no quorum, and all the others are content with the hub.

**Open.** No fix has been tried. `test_t666_…` in tests/air/test_who_runs_the_air.py is an expected failure.
