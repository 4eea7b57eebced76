# F5: heavy loss in a crowded frame (open)

**Found by** the project's lossy swarm, seed 5100014: everything reboots, one of two gateways is paused, and every link then loses 15%. The longest outage was 6.6 s, and is 4.2 s at a393a27. [Y4](bug-Y4-heavy-bursts.md) has the bursts that were the rest of F5.

**Cause.** The base layer takes two slots, and the frame has no third for several senders, in the rescue or in any plan. One of them, on the way to half the city, filled all its slots and still had 10 to 57 packets waiting.
The encoder aims at 84% of a layer, and two slots deliver 85% at this loss, before any note or wasted repair.

Half of the outage is over before any plan can matter. The rescue has no slot for 13 relays, and with these cuts it leaves 50 of 59 dark. A repair starts about 2 s after the reboot. Those whom it leaves dark call for the rescue again, which darkens the rest.

**No plan gives every sender a third slot.** With that gateway paused, the fewest senders that reach all 56 relays over uncut links are 21, which an integer program proved. Nearly all interfere (99% of pairs), and turns leave 56 slots, not 63.
So about seven senders must do with two. That does not show that every plan fails, since a listener may also overhear a second sender. But across a link that is the only way in, two slots cannot carry the encoder's aim once the loss is over 16%.

| Tried, and not kept | Longest outage, s |
|---|---|
| All radios resend, and not only those with a slot to spare | 6.6, as before |
| The planner shares the shortage: a sender takes a slot from one that holds two more, or one more and feeds fewer relays | 5.4, against 4.2 |

The second gave the bottleneck its third slot, but the queues moved to the senders that had paid for it.

**Not tried.** A base layer that shrinks under loss, which would break the floor of 80% of its budget. Calling no rescue that is known to reach fewer relays than the running plan.

**Test.** The expected failure in tests/simulation/test_heavy_loss.py.

**A bound, and no exact warning.** A link that is the only way in delivers 1 − *q* of its sender's slots. With no slot beyond the base layer's, that is under the encoder's 84% once *q* passes 16%, and under the contract's 80% only past 20%.
So physics does not forbid this run, at 15%. A warning for just those meshes whose backbone cannot hold a third slot was built and dropped: this mesh's can, until its links are cut and a gateway is paused.
The warning of a crowded frame now names heavy loss too.

After [F8's third attempt](bug-F8-deep-and-crowded-cities.md#a-third-attempt) the outage is 3.8 s, and the starvation still lasts as long as the loss. Unrelated changes have moved the outage between that and 6.6 s.
