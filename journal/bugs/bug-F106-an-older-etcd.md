# F106: a controller with etcd 3.4 never joined a store on 3.5

**Found by** a tester, a model, in network namespaces. The leader removed and added the seat 28 times in 40 s.

**Cause.** A cluster takes on the version of its oldest member, and then refuses any that is older. The controller only tried again.

**Fix.** On that complaint of etcd's, the controller asks the members of that cluster to end. Stopping a member is always safe. They then found the store together, at the older version.

**Cost.** Commits wait for one founding.

**Test.** `test_f106_` in `tests/store/test_etcd_process.py`, where a wrapper gives etcd's complaint. The tester's script passes with the real 3.5.16 and 3.4.16.
