# Z13: the test of the alerts could scrape before a failure was counted

**Found by** a developer, a model, who ran the real-time tests again and again. `test_each_failure_fires_its_own_alerts` lacked `NodesFailed` for a dead shard.

**Cause.** The test took its scrape once access points were dark, and let it stand for minutes. Since [W69](bug-W69-one-failure-counted-twice.md), a failure from outside is counted a second late, which is about when they are shown as dark. A real scraper would have seen the count the next time.

**Fix.** The scrape waits for both. The alerts that must fire are the same, and a count that never comes still fails the test.

**Test.** It failed in both runs of the suite that had the delay and not the fix. With the count put off for 3 s by hand, it passed four times in five with the fix. In the fifth the machine was so busy that neither of two clusters could form its store for 27 s, and which alert was wrong was not kept.

**Cost.** None.
