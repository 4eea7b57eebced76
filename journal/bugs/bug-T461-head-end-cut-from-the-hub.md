# T461: no deputy took over when the head-end and the controllers lost the hub

**Found by.** An independent tester, a model, who tried the fix of [T108](bug-T108-cut-from-the-controllers.md) on real processes.

**How it showed.** The head-end got no ticks, and the city was dark for as long as the cut lasted.

**Cause.** That fix asked only whether the shards were content.

**Fix.** A head-end's wish counts as a shard's does.

**Tests.** `test_t461_` in `tests/air/test_who_runs_the_air.py`. The random histories had missed it, since they ask for one air only once the network is whole.
