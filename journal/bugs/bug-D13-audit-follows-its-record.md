# D13: the next run moved a record that was being audited

**Found by** an independent tester, a model, which started the same command again as soon as the page had closed. The first run exited 2 with "damaged
table".

**Cause.** The lock on the folder ended before the audit, which opened files by name.

**Fix.** The run audits through a descriptor of the folder, which it opens while it holds the lock. Keeping the lock was the other way, but then the
city would stay dark for the audit (T22).

**Tests.** `tests/testbed/test_moved_records.py` forces the order. The tester's script is a race, and did not show the bug in one try before the
fix.

**Cost.** None.
