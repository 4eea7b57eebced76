# T725: a stopped command was not continued while the only deputy's machine was off

**Found by** a tester, a model, on real processes. All viewers stayed dark.

**Cause.** The hub asked whether the cluster was set up with a deputy, and not whether one went on.

**Fix.** It also continues its command once that has held the air up for 2.2 s and no deputy has taken over, for whatever reason. In the tester's script viewers now wait 2.2 s.

**Test.** The one named T725 in `tests/air/test_stopped_command.py`.

**Cost.** A command may be continued just before a slow deputy takes over. It then joins that show with a new record.
