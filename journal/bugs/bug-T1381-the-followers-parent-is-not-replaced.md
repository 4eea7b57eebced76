# T1381: the small process that starts the audit is not replaced (open)

**Found by** a tester, which is a model, on real processes. Two processes are called `lc audit`. If the parent is killed, nothing follows the record for the rest of the run. The command then audits the record itself, and gave the same verdict.

**Cause.** The parent replaces the audit, but the command looks at the parent only when the run has ended.

**Test.** `test_t1381_...` in tests/audit/test_follower.py is a strict expected failure.
