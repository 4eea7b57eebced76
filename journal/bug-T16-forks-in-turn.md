# T16: "restore all" stopped the air and blamed a healthy relay

**Found by** an independent tester, a model, which restarted 449 relays of one group and then resumed another. The air stood for 2 s, and that relay
was recorded as stalled.

**Cause.** The keeper forked all its nodes in one turn of its loop. The SIGCONT waited behind them, while the relay's radio was already on.

**Fix.** It forks one node in each turn. A kill or pause of one that still waits its turn takes effect as if it had been forked.

**Tests.** `tests/testbed/test_keepers.py`.

**Cost.** On 4 cores of a busy machine, forking 449 relays took 9.0 and 9.6 s, against 10.7 and 11.3 s in one turn. The tester's run still exits 1,
with or without this fix, since that is longer than promise 4 allows. Such a group is over three times the size that docs/running.md advises.
