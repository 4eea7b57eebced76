# W19: a record that was audited while it ran was never audited at its end

**Found by** an independent tester, a model, which audited a live record, had a relay crash, and restarted the air's service.

**Cause.** Any `report.json` was taken for the last one.

**Fix.** A report counts if it ends where the run did, or if the next run has made it.

**Tests.** `tests/testbed/test_earlier_records.py`.

**Cost.** One more empty file in the record. Until the next run, the early report stays, and says that it is not whole.
