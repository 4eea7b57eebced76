# D34: a restart with an empty or old disk deleted the user's files

**Found by** a developer, a model, following a tester's lead on real processes. With `controller-1` a mount point, `disk: empty` emptied the whole volume. A scenario that used `old` also deleted any `controller-1.old`, a likely name for a backup.

**Cause.** The keeper removed the whole folder, and kept its copy beside it under that name.

**Fix.** `testbed/disks.py` replaces only `salvage`, `mark` and `etcd`, inside the folder, and keeps the copy in its `.as-at-0`.

**Test.** tests/testbed/test_disks.py.

**Cost.** A `controller-N.old` that an earlier release made is no longer cleared away.
