# T662: a command that joined with no majority knew no added roof

**Found by** a tester, a model, on real processes. An added roof that died then was not restarted until there was a majority, and `GET /mesh` gave the founding mesh.

**Cause.** The command took its mesh from the store alone. From the deputy's ledger it took only the links' losses.

**Fix.** Each deputy keeps the commits that it has read, from the one on the air on. A command that joins reads those as it reads a controller's, so its record has the commit with the mesh.
In the tester's script the roof is now restarted, viewers behind it wait 0.1 s, and `GET /mesh` is right.

**Test.** The one named T662 in `tests/faults/test_joining_without_the_store.py`. It replaces an expected failure that gave the command only the orders, and checks the same roof.

**Cost.** A deputy holds a few packed plans. It writes them to its disk only with new orders, since a controller may share that disk. So if every deputy's machine has rebooted since the majority was lost, the command may still have to wait for the store.
