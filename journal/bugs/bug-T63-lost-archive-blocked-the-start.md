# T63: a dead archive behind `record.1` blocked every start

**Found by** an independent tester, a model, who moved a record to another mount and left a link. When that mount died, `run` exited 2. When it hung, the new record was never saved.

**Cause.** Looking after earlier records was part of winning the folder, so its errors ended the run and its delays held up the claim.

**Fix.** It now comes after the way has been made, and an error in it is a warning. Links, and records that cannot be read, are passed over.

**Test.** The one that names T63 in tests/testbed/test_earlier_records.py.

**Cost.** A record behind a link is no longer audited by the next run, nor counted as a restart.
