# T112: the cluster did not start without the machine of an added roof, or of a removed gateway

**Found by** a reviewer and two testers, all models.

**Causes.** A launch waited for a founding gateway's machine. An added gateway was started only once another had aired an epoch. And the warm-up waited for every added roof, also one whose machine was away.

**Fix.** After 30 s a launch goes on with any relay machine, reads the store, and then waits for a gateway of the mesh in force. Roofs that an earlier run added start at once, since no head-end of this run has stamped an epoch without them. For a command that joins, the orders say how many revisions are known to have aired. The warm-up passes over roofs that are away.

**Tests.** Those named T112 in tests/faults/test_order_client.py and tests/cluster/.
