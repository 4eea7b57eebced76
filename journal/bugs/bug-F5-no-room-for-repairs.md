# F5: heavy loss in a crowded frame (the reboot is open, as F8)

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

## The lasting starvation (fixed)

Promise 4 needs one unbroken second in three, which too few slots do not forbid. A trace showed a standing queue instead. The first sender with no spare slot kept its video 1.5 to 2.1 s old,
just under the age at which it skips. The hops after it then had no time for their own repairs, so nearly every second had a hole.

Such a sender now skips to the newest keyframe at 0.35 of the delay, if its links lose over about 5%. Each figure is of one simulated run of about 30 s.

| Longest outage and starvation, s | Before | Now |
|---|---|---|
| 20 hops of one slot, 20% loss | 18.85, 10.12 | 2.0, 1.66 |
| The same, 16% | 7.05, 7.08 | 1.73, 1.45 |
| 13%, and two cuts of 0.5 s | 0, 0.23 | 0.7, 1.32 |
| 10%, and two cuts of 0.5 s | 0, 0.33 | 0.17, 0.99 |
| 7%, and two cuts of 1 s | 1.0, 1.65 | 1.0, 1.28 |
| Swarm 5100014 | 6.35, 14.53 | 4.08, 4.02 |
| Its faults with seed 1 | 9.87, 14.13 | 5.8, 5.98 |
| With seed 2 | 5.14, 5.06 | 4.75, 6.02 |
| With seed 3 | 2.82, 3.22 | 3.77, 3.98 |

**Cost.** Behind such senders, a short cut under moderate loss is no longer hidden. In the three rows with cuts, access points were dark for 58 s in all, where it was 4. Two of the swarm's four seeds starve a second longer.

**Test.** `test_f5_*` in tests/simulation/test_heavy_loss.py.

**Still open.** The swarm's run breaks the promise just after its reboot. The crowded rescue misses 23 relays for 2.6 s, and epochs then overtake their tables. That is [F8](bug-F8-deep-and-crowded-cities.md).

Traces of that reboot showed three more things, and a rule was tried for each. None keeps the promise, so none was kept. The figures are of six seeds of the same faults.

| What the trace showed | The rule | Breaches | Longest break in each run, s |
|---|---|---|---|
| | None | 167 | 3.6 to 6.0 |
| The repair that ended the rescue leant on a link that both ends had reported down, and left 29 relays unfed. | A link that was not heard before is down at once, with no wait for a burst. | 104 | 3.0 to 9.2 |
| A sender sent only repairs for a second. | A dark relay fetches no break of over 0.3 s. | 179 | 4.3 to 9.0 |
| A second rescue darkened the district that had just been lit. | The first rule, and no rescue while repairs are held for relighting. | 104 | 3.0 to 9.2 |

The first is the likeliest to be part of a cure. In its worst run, a few dark relays called seven rescues.
