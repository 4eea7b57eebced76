# W116: viewers who waited at a dead relay were not counted

**Found by** an independent tester, a model. Two players lacked a picture for 16 viewer-seconds, and the report said 1.7.

**Cause.** Counts travel through the relay, so they fell to nothing with its death. Its server keeps viewers for 10 s.

**Fix.** While a dead relay has viewers, the conductor asks its server four times a second. On real processes, players then counted 15.4 viewer-seconds, and the report 15.3.

**Not chosen.** To presume that all stay for 10 s would bring back W11, and be a guess.

**Test.** tests/cluster/test_waiting_viewers.py. **Cost.** They are missing for up to a quarter of a second after the death, and for as long as the air's machine cannot reach their server.
