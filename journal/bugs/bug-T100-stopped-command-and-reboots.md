# T100: a stopped command held the air, and a rebooted machine waited

**Found by.** The manual stated both as limits. The outside check, by a model, showed the first as X5.

**How it showed.** SIGSTOP to the air's command alone froze every viewer for as long. A machine that rebooted under a deputy started no node.

**Cause.** The hub waited for its conductor, and went on telling the voters that it ran the air. What a keeper knew of its run was only in its launcher's memory.

**Fix.** A hub whose command holds it up for 0.7 s without doing any work stops claiming the air, so a deputy takes over. The command joins again when it is continued. Keepers and shards also write what they know of the run to a `.show` file, from a thread of its own.

**Tests.** Those named `test_t100_` in `tests/air/test_who_runs_the_air.py` and `tests/cluster/test_deputys_promises.py`, and `tests/net/test_keepsake.py`.

**What is left.** With no relay machine apart from the air's there is no deputy, and a stopped command stops the show as a dead one does. An empty replacement machine has no file, and waits for the air's command ([T224](bug-T224-empty-machine-under-a-deputy.md)). A machine that missed an `apply` starts the roofs that it knew.
