# W77: viewers froze for over 6 s, and every report said that all was well

**Found by** an independent tester, a model, who stopped a viewer server with SIGSTOP. `/status` counted nobody dark, and the audit gave an outage of 0 s and promise 4 kept.

**Cause.** Darkness was what the relay said it had. A stopped server was replaced only after 6 s, and one that kept dying waited up to 10 s between lives.

**Fix.** [Darkness is judged where viewers are served](../darkness-at-the-server.md). The tester's viewer now has no bytes for 1.04 s, and the audit gives an outage of 1.16 s.

**Tests.** Those that name W77 in `tests/machines/test_stopped_servers.py`, `tests/cluster/test_watching.py`, `tests/web/test_operator_monitor.py` and `tests/audit/test_beyond_the_air.py`.
