# W61: the audit said kept of a record that marked a breach

**Found by** a developer, a model, from reading W56's fix.

**Cause.** A run marks the first breach that it sees, since the cap or a full disk may lose the rows. Only the next run's log read the mark, so `audit` on that record exited 0.

**Fix.** The audit counts the mark as one breach of its clause, unless it has found one itself.

**Test.** `test_w61_…` in tests/audit/test_forgotten.py. **Cost.** None. Only the first breach is marked, so a later one of another promise can still be forgotten with its frames.
