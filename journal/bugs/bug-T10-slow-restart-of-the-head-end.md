# T10: a head-end's restart took over 3 s

**Found by** an independent tester, a model, on real processes, with the replay's cache gone (6 s); and an outside check, across machines.

**Cause.** Each life of a replay loaded its clip from the cache, and made all 30 s again if that had gone.

**Fix.** The keeper holds the clip, and a clip in use is no longer the first to be evicted. The first picture then came 0.3 s after the restart. A restart of the whole command cost a viewer 1.4 s. The first build of 0.3.0 already refused a head-end at a new address, and no longer opened an encoder in the keeper.

**Test.** `test_t9_t10_…` in tests/head_end/test_launch.py, and the refusal in tests/testbed/test_standby.py.

**Cost.** The keeper keeps the clip in memory, shared with its child. If the keeper itself restarts after the cache has gone, it still decodes the file first.
