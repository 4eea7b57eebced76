# E11: a unit's own limits were missed

**Found by** an independent tester, a model, from reading the code.

**Cause.** Limits were read from the root cgroup of version 2 only, and memory in use was not subtracted.

**Fix.** The process's own group and all above it count, in either version. Cached files count as free.

**Tests.** `tests/testbed/test_this_machine.py`, on folders that stand in for cgroups.

**Cost.** None.
