# T9: a head-end that restarted while its source was away never came back

**Found by** an independent tester, a model, on real processes: the head-end or its keeper failed at every start, and viewers had no slate.

**Cause.** A restart took the first start's path. The keeper checked the source each time, and each life of a replay read the file's size and time to find its cache.

**Fix.** `head_end/launch.py` checks sources only at a cluster's first start with them, and leaves a mark in the state folder. The mark depends on the secret, so each `run` checks anew. Later, a source that is away is a slate.
The keeper holds a replay's clip, and each life inherits it. The first build of 0.3.0 had mended only a live head-end's restart.

**Test.** The `test_t9_…` in tests/head_end/test_launch.py.

**Tried or weighed.** Giving only an absent file a sound track froze the players of a silent film at the restart. That is [E3](bug-E3-sound-track-changes.md), and was fixed with it.

**Cost.** A cluster that restarts with a deleted file shows the slate and does not refuse. A blank replacement machine, or one that cannot write the mark, still refuses a source that is away.
