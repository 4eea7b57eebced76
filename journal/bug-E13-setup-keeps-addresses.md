# E13: `setup` again moved viewers' addresses

**Found by** an independent tester, a model, which edited a `viewer_host`, and also added a standby. The log said that the ports had been kept.

**Cause.** Groups were built afresh, and a new role took the next port whoever had it.

**Fix.** A host keeps its `viewer_host`, and roles' ports go round those of the relays. `setup` warns of any viewers who must move.

**Tests.** `tests/testbed/test_setup_again.py`.

**Cost.** A role's ports may now lie among the relays'.
