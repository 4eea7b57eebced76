# W36: the audit missed the very leap that W35 was to show

**Found by** a reviewer, a model, who had written none of the judges, and by a tester, another model, on real processes: epochs 1 to 6, then 1005, read as kept.

**Cause.** The leader leaps 1,000 from the epoch on the air. The record's last epoch is that one's rescue, or a later one, so the gap is at most 999, and the audit asked for 1,000. W35's test made its gap up.
The check was also off once a size cap had removed the plans from before the leap, though the commits were still there.

**Fix.** Half of `LOST_EPOCHS`, which is now in model/plan.py, counts as a leap, anywhere in the judged frames. The tester's script exits 0.

**Test.** `test_a_leap_in_the_epochs_…` in tests/audit/test_verdicts.py, with the gaps that a leader really leaves.

**Cost.** None.
