# W32: a source that kept dropping held the backup on the air with no alert

**Found by** an independent tester, a model, from reading the rules.

**Cause.** Such a source is mostly `back` and waiting to be trusted, so it was never down for the alert's 15 s.

**Fix.** The alert also holds while a backup that nobody chose is on the air, which `lanterncast_backup_on_air` gives.

**Test.** `test_w32_a_source_that_is_down_only_now_and_then_fires_an_alert`, by promtool. **Cost.** None.
