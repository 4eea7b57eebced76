# E4: viewers' addresses moved with the shards or the mesh

**Found by** an independent tester, a model: with two shards in place of one, 28 of 32 addresses answered 404. Earlier checks had found that machines whose
meshes differ only in access points accepted each other, and that `/links` printed codes for an address that is not served.

**Cause.** Ports were numbered by a relay's place in its group, and machines compared only what a plan depends on.

**Fix.** The first build of 0.3.0 keeps each relay's port by its id (viewer-ports.md), compares the whole mesh, and checks the address for `/links`.
E13 mends what a second `setup` still moved.

**Tests.** `tests/testbed/test_places.py`, and `tests/viewers/test_links.py` for the codes.

**Cost.** `run` keeps a small file in the cache. If that is cleared, addresses may move.
