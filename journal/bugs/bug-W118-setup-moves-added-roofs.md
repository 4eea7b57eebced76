# W118: `setup` again moved the viewers of an added roof

**Found by** a tester, a model, on real processes. **Fixed, but for one case.**

**Cause.** An added roof's machine and port follow from the store, which `setup` cannot read.

**Fix.** New relays at the end of the mesh get the places that `apply` would have given them. With the same relays, further roles leave the next 1,000 ports alone, and `cluster.json` says where those begin.

**Open.** `GET /mesh` does not show an added roof that was removed again, nor a removed neighbour. Roofs that were added after it, or beside it, may then still move with no warning. To mend that, `GET /mesh` or the cluster's folder must carry the places.

**Tests.** tests/cluster/test_setup_after_apply.py. The last is expected to fail.

**Cost.** A role that is added to an unchanged mesh may get ports 1,000 above the others.
