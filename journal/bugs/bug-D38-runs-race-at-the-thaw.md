# D38: of four or five runs that ended during one freeze, some lost their `sent` and `lost`

**Found by** an independent tester, a model, who tried T54's last fix on real processes. Those runs exited 2.

**Cause.** A run that had waited for the folder found another's record in it, and counted as refused until its next try. Meanwhile its recorder, which does not wait for a run that has been refused, made its last tries.

**Fix.** One try now goes on until the run has a folder, or is really refused.

**Test.** `test_d38_…` in tests/testbed/test_record_disks.py, which failed without the fix.

**Cost.** None.
