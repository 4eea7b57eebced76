# T1381: the small process that starts the audit is not replaced (open)

**Found by** a tester, which is a model, on real processes. Two processes are called `lc audit`. If the parent is killed, nothing follows the record for the rest of the run. The command then audits the record itself, and gave the same verdict.
Under a cap of 1 MB, 4,032 of 5,897 frames were deleted unchecked. A note said so, but every promise read "kept", as it did for any capped record in 0.4.0.

**Cause.** The parent replaces the audit, but the command looks at the parent only when the run has ended.

**Test.** `test_t1381_...` in tests/audit/test_follower.py is a strict expected failure.
