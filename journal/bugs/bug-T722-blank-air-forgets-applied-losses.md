# T722: an air that began again under a deputy forgot applied losses

**Found by** a tester, a model, on real processes. A link that `apply` had mended lost 95% again once the only shard had died under a deputy, and its roof stayed dark.

**Cause.** For a shard that joined, the deputy repeated only the mesh's growth.

**Fix.** It also repeats its changes of loss, cuts and mends, in their order. In the tester's script no viewer now waits over 0.1 s.

**Test.** The one named T722 in `tests/air/test_who_runs_the_air.py`.

**Cost.** None.
