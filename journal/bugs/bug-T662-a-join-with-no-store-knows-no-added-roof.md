# T662: a command that joins with no majority knows no added roof (open)

**Found by** a tester, a model, on real processes. An added roof that died then was not restarted until there was a majority, and `GET /mesh` gave the founding mesh.

**Cause.** The command takes its mesh from the store. From the deputy's ledger it takes only the links' losses.

**Fix.** None yet. The ledger would have to give the orders' epochs too, and the record would have to hold a mesh for which it has no commit.

**Test.** The one named T662 in `tests/faults/test_replaced_paths.py` is expected to fail.
