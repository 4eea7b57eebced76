# E13: `setup` again moved viewers' addresses

**Found by** an independent tester, a model, which edited a `viewer_host`, and also added a standby. The log said that the ports had been kept.

**Cause.** Groups were built afresh, and a new role took the next port whoever had it.

**Fix.** A host keeps its `viewer_host`, and roles' ports go round those of the relays. `setup` warns of any viewers who must move.

An edited `video` stays too, unless `--video` is given. A folder of 0.2.0 places relays by position; if its mesh has been edited, those before the first
change keep their addresses, and `setup` says so.

**Tests.** `tests/testbed/test_setup_again.py`.

**Cost.** A role's ports may now lie among the relays'.
