# W440: a withdrawn guarantee cancelled a later mesh file's

**Found by** a tester, a model, on real processes. After `guarantee AP 0` and `setup` with another `least_mbps`, that access point had no guarantee, and nothing showed why.

**Cause.** The withdrawal was stored as an override of 0, which outlives any mesh.

**Fix.** The orders also say which rate was withdrawn, and the 0 holds only for that. One in an older store holds for the mesh with which it is first run.

**Test.** The one named W440 in tests/faults/test_order_client.py.
