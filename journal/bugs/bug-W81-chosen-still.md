# W81: a still that the operator chose was reported as a source that was down

**Found by** an independent tester, a model.

**Cause.** A still after the first source is the operator's slate, and its pictures were marked so whoever had put it on the air. The audit also counted any chosen source but the first as a backup.

**Fix.** The switcher marks a chosen still as an ordinary repeated picture, so the page, the metrics and the audit all follow. `backup_source_s` leaves out the time for which a source was the chosen one.

**Tests.** Those that name W81 in `tests/sources/test_switcher.py` and `tests/audit/test_beyond_the_air.py`.
