# E75: a relay that `setup` moved to the head-end's machine kept the source's port

**Found by** an independent tester, a model, who tried the fix of E72 on real processes. The city then ran on the slate.

**Cause.** E72 kept only new ports off the source's. The start did not compare them either, once the sources had worked.

**Fix.** A relay on a head-end's machine gives up a source's TCP port, and `setup` warns that its viewers move.
Every start compares the ports, which needs only `cluster.json`, so a clash that comes from an edit is refused too.

**Tests.** `test_e75_…` in tests/testbed/test_setup_again.py and tests/head_end/test_launch.py, which failed without the fix.

**Cost.** A cluster that already has such a clash no longer starts until the port is changed, even if the two listen on different addresses of one machine. The error names the port.
