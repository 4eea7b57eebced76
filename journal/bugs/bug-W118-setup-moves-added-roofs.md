# W118: `setup` again moved the viewers of an added roof

**Found by** a tester, a model, on real processes.

**Cause.** An added roof's machine and port follow from the store, which `setup` cannot read.

**Fix.** New relays at the end of the mesh get the places that `apply` would have given them. With the same relays, further roles leave the next 1,000 ports alone, and `cluster.json` says where those begin.

That guess failed after an added roof, or its neighbour, had been removed. So `GET /mesh` now lists `added_roofs`, and `setup` guesses only for roofs that are not in it. A file that did not come from there still gets the guess.
The cluster's folder could not carry the places, since `setup` may be run on a copy that no running machine writes to.

**Tests.** tests/cluster/test_setup_after_apply.py.

**Cost.** A role that is added to an unchanged mesh may get ports 1,000 above the others.
