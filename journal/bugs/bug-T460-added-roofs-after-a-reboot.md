# T460: added roofs had no viewer server after a reboot under a deputy

**Found by.** An independent tester, a model, who tried the fix of [T100](bug-T100-stopped-command-and-reboots.md) on real processes.

**How it showed.** The added relay ran, but its viewers' port refused until the air's command was back.

**Cause.** Only a conductor's message started those servers.

**Fix.** The launcher keeps that message in a `.show` file, and acts on it once a deputy says that it has a show.

**Tests.** `test_t460_` in `tests/machines/test_added_servers.py`.
