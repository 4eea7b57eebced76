# W50: a run that started on a frozen disk never audited the one before

**Found by** an independent tester, a model, who had crashed a relay in the earlier run.

**Cause.** Since the fix of T43 the launcher read the list of earlier records before the thread had made it. The page's count of restarts was lost alike.

**Fix.** The process that audits is started unless the list is known to be empty, and makes its own once the disk has answered. The restarts are filled in then too.

**Test.** The one that names W50 in `tests/testbed/test_record_disks.py`.

**Cost.** None.
