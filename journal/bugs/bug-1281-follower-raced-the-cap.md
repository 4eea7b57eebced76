# 1281: a follower that the cap had overtaken might never catch up

**Found by** its developer, a model, by asking why a benchmark with a small cap began three times. It was never released.

**Cause.** It began again at the oldest file, which is the next that the cap removes. If that went before it was read, the follower began again, and read all the logs anew before it did.

**Fix.** While a cap is at work, a follower leaves it the oldest sixteenth of the air. It also keeps what it has read of the logs. If the part that it skipped is still on record at the end, it is checked then.

**Test.** tests/audit/test_following.py, `test_a_follower_that_the_cap_has_overtaken_gets_ahead_of_it_again`.

**Cost.** None.
