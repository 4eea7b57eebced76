# F60: a backlog on one slot

In a rescue a sender may have one slot a frame, which is barely what the base layer needs. If it lights up late, it is sent up to 2 s of backlog, and passed that on oldest first.
It never caught up, and all behind it were starved or broke again. A reboot with 81 hops starved for 4.86 s, and a cut after heavy loss for 4.5 s.

Both were seen when their cities of 900 were played in four [districts](../districts.md). They were then given two, and the two fault tests that play them passed again.
That made the air kinder, and fixed nothing. Neither shows the fault today, so it was shown afresh in a row.

**Fix.** A queue that is older than 0.85 of the delay, and would take over 0.12 of it to send, is skipped up to its newest keyframe. What was skipped is not resent either:
[an earlier attempt](../following-harm.md) only dropped the queue, which the children could ask for again.

| Longest outage in 20 hops of one slot each, with the plan held, s | Before | After |
|---|---|---|
| One cut of 1.8 s | 0 | 0 |
| Cuts of 1.6 and 1.2 s | 1.14 | 0.85 |
| The same at 5% loss | 2.88 | 1.03 |
| At 10% | 11.88 | 0.90 |
| At 13% | over 12 | **9.6** |
| Three cuts of about 1 s at 10% | over 12 | **5.07** |
| One cut of 1.6 s at 20% | 10.9 | 2.3 |

In the two that remain, video and repairs fill over 93% of the only slot on every hop, and no plan may add one. That is [F5](bug-F5-no-room-for-repairs.md).

**Facts behind a backlog.** Such a sender also gave alerts no slot for as long as it was behind, and ordinary facts never had one. In `loss` 895020 the radios that held 192 alerts were senders with one slot, and those behind them.
A crowd of facts may now take one slot in eight frames, whatever waits. A share of the rate does not add up along a path, as [Y3's](bug-Y3-notes-starve-the-base.md) allowance at each hop did, so `BASE_FIRST` is gone.

**Tests.** `test_f60_...` in tests/simulation/test_base_before_notes.py, and `test_f61_...` in tests/mac/test_facts.py.

## It came back in a rescue

One more byte in each chunk of format 2 changed the luck of "a cut after heavy loss", which then starved 22 relays for 4.42 s.

**Trace.** The rescue lit a branch 1.15 s after it broke. A relay near its top asked for all that it had missed, since the break and the age of the newest packet came to just under 0.75 of the delay. A few hops further on the same packet was older, so those relays did not ask.
They had five packets, and then waited 1.2 s while the backlog passed through one slot a frame. The branch stayed 1.8 s late, until the next table pushed a queue past 0.85 of the delay. That was skipped, which was a second break within a second of the first picture.

**Fix.** A relay that does not fetch a break may wait it out twice. So in a rescue, a sender with less than twice the base layer's slots fetches a break only if it and that age fit in half the delay.

**What failed.** The same limit for every relay in a rescue. That run then starved for 2.07 s, but two other tests failed: where senders have three slots, the rescue must go on hiding a break of 1.2 s.
Then the limit only for senders with no spare slot at all. Where the base layer takes two slots, senders with three fetched a break for neighbours with two, and `loss` 7301007 starved for 3.01 s.
Both attempts were judged by the fault tests' own seeds. The rule that stands has not been compared on new ones, and neighbours on either side of it can still disagree.

**Cost.** Behind such senders, a rescue no longer hides a break of 1.25 to 1.9 s, less that age.
