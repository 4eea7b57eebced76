# T1480: in a busy city the following audit paused for ever longer

**Found by** reading, while asking why the verdict on 4,000 relays came 41 to 67 s after the run, which is about as long as a whole audit takes.

**Cause.** After each round the audit paused for ten times as long as its reading had taken, so that it would not read a long show's logs again all the time. But reading what is new counted too.
At 4,000 relays that takes about 0.3 s for each second of air, so each pause was about three times the last. Most of a run was then left for its end, and a size cap could have deleted it first.

**Fix.** No pause is longer than a 200th of the time for which it has followed. I first tried to tell the cost of what is new from the rest, by the last round's cost for each frame. Rounds of one length cannot tell them apart, so that never paused.

**Test.** `test_t1480_...` in tests/audit/test_follower.py plays the pauses against such costs.
