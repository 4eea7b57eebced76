# F1022: a listener asked a feeder that could not help

**Found by** simulating lantern-bay-real's festival. With seed 5, r347 starved for 3.09 s, and with seed 7, r394 for 3.39 s.

**Cause.** Since [T401](bug-T401-repairs-asked-of-a-deaf-neighbour.md), a listener whose layer was late was meant to ask its parent for 30 s. But a listener's row names no parent.
It asked its next hop instead, which is whoever is first with stamps, however bad that link is.

- In seed 5 that was r416, a standby whose own link lost 64%, and which so lacked the packets too. The parent, r420, was heard at 13% and was not asked for them.
- In seed 7 it was in turn three senders that were heard at 55, 84 and 77%, while the parent was heard at 49%.

**Fix.** That rule is gone. A listener always asks the sender that it hears best, and any sender that overhears an overdue request answers it too. [deaf-radios.md](../deaf-radios.md#overheard-requests) has the figures.

**What is left,** seen in seed 7. A relay gives no loss for a link that it shuns, so the controllers can be slow to learn that it is bad. r394 got a better parent only 5 s after it said that it was short.

**Tests.** `tests/simulation/test_failing_feeders.py`. The starved standby failed before. The other test, and T401's, guard what the removed rule was for.
