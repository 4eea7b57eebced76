# T28: a power cut while an unused record was removed blocked every later start

**Found by** an independent tester, a model, from reading the code.

**Cause.** The files went in any order, and what was left without `epochs/` was no longer known for a record.

**Fix.** `commits.jsonl` and then the empty `epochs/` go last, so that every state on the way passes the test of D13.

**Tests.** `tests/testbed/test_record_folders.py` starts again from a copy made after each removal. No power was cut.

**Cost.** None.
