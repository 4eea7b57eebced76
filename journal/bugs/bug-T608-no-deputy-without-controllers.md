# T608: with the controllers down, a restart of the air's command darkened the city

**Found by** a tester, a model, on real processes.

**Cause.** A deputy needed most voters, and three controllers are half of a small cluster's. So none went on, and the new command waited for a majority to launch with.

**Fix.** Most of the shards and head-ends are enough, if a head-end is among them. The majority never kept two airs apart, since a hub that is cut off plays on. It only keeps a side with no show from deposing the one that has it.

**Cost.** A head-end that is cut off with half of the shards now goes on under a deputy, so the record ends and another begins when that is mended. Its viewers used to wait.

**Test.** The one named T608 in `tests/air/test_who_runs_the_air.py`.
