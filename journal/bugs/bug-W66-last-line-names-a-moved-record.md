# W66: the last line after SIGTERM named a record that had been renamed

**Found by** an independent tester, a model, as a lead. It also said that the next run would audit the record, which looks only at those that it has numbered.

**Cause.** The line gave the name that the record had at the start.

**Fix.** It gives the present name, and promises an audit only if the next run will find the record.

**Test.** The one that names W66 in tests/testbed/test_moved_records.py. It goes through the `node` command, and both cases of a moved record fail with the fix reverted.

**Cost.** None.
