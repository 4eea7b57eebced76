# T1381: the small process that starts the audit was not replaced

**Found by** a tester, which is a model, on real processes. Two processes are called `lc audit`. If the parent is killed, nothing follows the record for the rest of the run. The command then audits the record itself, and gave the same verdict.
Under a cap of 1 MB, 4,032 of 5,897 frames were deleted unchecked. A note said so, but every promise read "kept", as it did for any capped record in 0.4.0.

**Cause.** The parent replaces the audit, but the command looks at the parent only when the run has ended.

**Fix.** A thread of the command starts the parent again within a second of its end, and tells it which record to follow. The new audit goes on from the chapters that the last one kept.

**Test.** `test_one_that_is_killed_is_replaced_and_reports_what_audit_does` in tests/audit/test_follower.py kills either process.
