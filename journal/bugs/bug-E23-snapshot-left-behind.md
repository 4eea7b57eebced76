# E23: an interrupted audit left its snapshot of a record behind

**Found by** an independent tester, a model, who restarted the air's service while it audited the run before.

**Cause.** My fix of W4 used a plain temporary folder, which a killed process leaves.

**Fix.** It uses the run's scratch folders, which a janitor process removes. They moved to `model`, since the audit imports nothing else.

**Test.** `test_an_audit_that_is_killed_leaves_no_snapshot`. It calls the new function, so I saw it fail by giving that a plain temporary folder again.

**Cost.** One more process while such a record is audited.
