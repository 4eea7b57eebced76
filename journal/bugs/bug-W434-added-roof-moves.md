# W434: `run`, started again on the mesh that was applied, moved an added roof's viewers' address

**Found by** an independent tester, a model, on real processes. 

**Cause.** Added roofs' ports were remembered by number, and the next run looked by id.

**Fix.** Each is remembered by its roof's id as well.

**Test.** tests/cluster/test_added_ports.py.

**Cost.** None.
