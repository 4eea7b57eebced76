# T109: a command that started before its link killed the show

**Found by.** An independent tester, a model, on real processes in network namespaces.

**How it showed.** Every viewer was disconnected, and dark for 6 to 10 s.

**Cause.** The command asked the deputies once, and took silence for proof that there was no show.

**Fix.** Its hub now claims the air only after the machines that it would launch have come, and the deputies have been asked again since. If there is a show, the command joins it.

**Tests.** `test_t109_` in `tests/cluster/test_deputys_promises.py`.

**Cost.** One more inquiry at each launch of a cluster with deputies.
