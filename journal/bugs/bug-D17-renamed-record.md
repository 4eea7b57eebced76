# D17: a record that was renamed with a date was deleted

**Found by** an independent tester, a model, which followed the advice to rename a record, with `record.20270106`.

**Cause.** Any name that ended in digits was taken for one that a run had given.

**Fix.** A run marks a record with the number that it gives it, and deletes only one whose name and mark agree.

**Tests.** `tests/testbed/test_earlier_records.py`.

**Cost.** One more empty file in the record.
