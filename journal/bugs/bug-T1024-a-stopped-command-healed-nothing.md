# T1024: a stopped command healed nothing

**Found by** a model as tester, on real processes. After SIGSTOP of a relay machine's command, a viewer server that died stayed dead, and the page said "Live".

**Cause.** Only a command restarts its children, and only the air's command was ever continued, by its hub, and only if no deputy had taken over.

**Fix.** Every command that keeps processes has a child that continues it (`hosting/watchdog.py`): `node`, with or without the emulator, and `relay`. The command restarts
that child like any other. The air's hub remains its command's watchdog, because it must let a deputy take over first, but it now continues it after that too. Roles that share
the air's command had the same fault.

**Tests.** Those named T1024 in `tests/cluster/test_machines.py`, `tests/standalone/test_keeping.py` and `tests/air/test_stopped_command.py`.
Four older tests keep a command stopped to stand for one that hangs. They now hold its watchdog back too, so that it stays stopped for as long as before.

**Left.** A command that a debugger holds is not continued.
