# F5: heavy loss in a crowded frame (open)

**Found by** the project's lossy swarm, seed 5100014: everything reboots, one of two gateways is paused, and every link then loses 15%. The longest outage is 6.6 s. [Y4](bug-Y4-heavy-bursts.md) has the bursts that were the rest of F5.

**Cause.** The base layer takes two slots, and the frame has no third for several senders, in the rescue or in any plan. One of them, on the way to half the city, filled all its slots and still had 10 to 57 packets waiting.
The encoder fills at least 80% of a layer, and 15% loss needs 94% for that, before any note or wasted repair. The leader also ran through about ten epochs in the first 2.5 s.

**Tried, and not kept.** Radios resend only if they have a slot to spare. Letting all of them do so, since their resends waste less than codes, left the outage at 6.6 s.

It is not shown to be impossible. A plan that takes a slot from a neighbour of the bottleneck was not tried.

**Test.** The expected failure in tests/simulation/test_heavy_loss.py.
