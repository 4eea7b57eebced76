# T22: a long run passed its cap, and a restart waited for the audit

**Found by** earlier outside checks, as the project's list of known bugs has it. The record passed its cap at 49 hours, and after a restart of the air's
machine the city was dark for 92 s while the last run was audited.

**Cause.** The cap took only `sent` and `lost`, earlier records were kept for ever, and a run always ended with its audit.

**Fix.** The first build of 0.3.0 mended these (durable-record.md): the cap covers plans, pictures and logs, earlier records have a cap of their own, and a
service that is sent SIGTERM leaves its audit to the next run. D13, D17, D22 and W19 mend what that left or brought. The audit's own memory is a separate cause.

**Tests.** `tests/model/test_saving.py` has viewers who keep changing their layers. `tests/testbed/test_unattended.py` has the earlier records, and
`test_machines.py` the audit. No run of days was made.

**Cost.** Figures begin where the cap has cut. The lines of failures are never cut, so they still grow, by about 100 bytes each.
