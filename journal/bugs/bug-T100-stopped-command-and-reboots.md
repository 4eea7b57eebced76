# T100: a stopped command held the air, and a rebooted machine waited

**Found by.** The manual stated both as limits. The outside check, by a model, showed the first as X5.

**How it showed.** SIGSTOP to the air's command alone froze every viewer for as long. A machine that rebooted under a deputy started no node.

**Cause.** The hub waited for its conductor, and went on telling the voters that it ran the air. What a keeper knew of its run was only in its launcher's memory.

**Fix.** A hub whose command holds it up for 0.7 s without doing any work stops claiming the air, so a deputy takes over. The command joins again when it is continued. Keepers and shards also write what they know of the run to a `.show` file, from a thread of its own.

**Tests.** Those named `test_t100_` in `tests/air/test_who_runs_the_air.py` and `tests/cluster/test_deputys_promises.py`, and `tests/net/test_restart_memory.py`.

**With no deputy,** as on one machine, the hub continues a stopped command, just as the command continues a stopped hub (`tests/air/test_stopped_command.py`). So Ctrl-Z no longer holds a run. A command that dies or hangs there, or that a debugger holds, still stops the show, since every process is its child.

Empty replacement machines are [T224](bug-T224-empty-machine-under-a-deputy.md).
