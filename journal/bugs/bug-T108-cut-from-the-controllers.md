# T108: a cut between the air's machine and the controllers darkened the city

**Found by.** An independent tester, a model, on real processes in network namespaces.

**How it showed.** Viewers had nothing for 15 to 17 s of a 20 s cut.

**Cause.** There were three. The controllers alone elected a deputy, though the hub served every shard. The deposed run then ended all the roles of its machine, the head-end among them. And the next run took the air back after 30 s, only to be deposed again.

**Fix.** A deputy is not elected while every shard and head-end that it hears is content. Only the hub and the recorder end with a run, and the machine's other roles run on into the next. A command does not take the air while it lacks most of the deputy's voters.

**Tests.** `test_t108_` in `tests/air/test_who_runs_the_air.py`, and `test_t100_t107_` in `tests/cluster/test_deputys_promises.py` for the head-end that runs on. The tester's script now shows gaps of 0.3 s.
