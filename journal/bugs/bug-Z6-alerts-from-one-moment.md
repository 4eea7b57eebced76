# Z6: the alerts' test took one moment for two minutes

**Found by** the test run. After a shard's death it once also saw `NoControllerMajority`, and once `NoLeader`.

**Cause.** The test repeats one scrape of each fault for two minutes, and took the first that showed darkness. On a busy machine the lead lapses for a moment: in 6 of 24 clusters
on crowded cores, for 0.03 to 1.5 s, and in none of 12 on quiet ones. No alert fires for that in real use, since each waits 15 s. Why each lapse began was not traced.

**Fix.** It takes the first scrape in which the controllers are in order, or else the one 15 s later, so a lapse that would fire an alert still fails it. The expected alerts are unchanged.

**A wrong guess** blamed the founding after the controllers' restart, and waited 11 s before the shard's death. It failed again, and that wait is gone.

**Test.** `test_each_failure_fires_its_own_alerts` in tests/web/test_operator_alerts.py. **Cost.** None.
