# Z2: a shard's crash was recorded as coming from outside

**Found by** CI, where `test_a_crash_is_healed_and_fails_the_run` failed, and then by an independent tester, a model.

**Cause.** Two pieces of news race: the launcher's, that the process crashed, and the hub's, that its line closed. The first marked the nodes' cause as `crash`. If it came
first, the second overwrote that with `outside`, and the run exited 0.

**Fix.** The first build of 0.3.0 mended it. News of a crash now takes the shard out of reach itself, so the hub's news finds no live node left to blame. If the successor
has joined already, it is made to join again, so that its return is recorded as a crash's.

**Tests.** `test_a_shards_crash_is_on_record_whichever_news_of_it_comes_first` gives the news in both orders. With 0.2.0's `blame_crash` put back, the order crashed, closed fails.
`test_a_shards_crash_is_recorded_when_the_launcher_sees_it_before_the_hub` forces that order on real processes, by stopping the hub.

**Not chosen.** A set of crashed roles, consulted when the line closes. It does the same with more state.

**Cost.** A successor that joined before the news came joins twice.
