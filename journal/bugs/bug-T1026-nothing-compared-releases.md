# T1026: nothing compared releases

**Found by** a model as tester. A standby of 0.3.0 was admitted and shown as ready, and the city went dark when it took over.

**Cause.** A connection proved only that its ends held the secret. Messages that do not decode are dropped in silence.

**Fix.** Both ends of every connection now open with their release and the range of protocol versions that they speak (`net/releases.py`). They go on only if the ranges overlap.
So the check covers keepers, cables, the store's peers, shards and observers at once, with or without the emulator. A refused caller tries again each second, so upgrading either end mends it.

**Why not in `Cluster.agreement`.** Only keepers and launchers compare that, nodes without the emulator do not, and a hash can say "equal" but not "compatible", which upgrades during a show need.

**Earlier releases** open with a 64-byte name and take any byte for their admission. A greeting is as long, and begins with a zero byte. So an old caller is known by its first byte and gets no answer, and an old listener by its answer.

**Tests.** `tests/net/test_releases.py`, and the one named T1026 in `tests/cluster/test_machines.py`.

Relays that meet only by radio or UDP now state their releases too ([T1025](bug-T1025-an-upgrade-darkened-the-city.md)).
