# F54: a short delay breaks promise 4 on links that lose heavily (narrowed)

**Found by** a tester, which is a model, on real processes. On 12 hops that lose 20% in bursts of 100 ms, `--delay 0.5` gave an outage of 7.5 s, and `--delay 1` one of 3.2 s. The default gave none.
With frames of 50 ms, 10% single loss is enough at 0.5 s. In simulation, old-town-real's festival starves a relay for 6.7 s at 0.5 s.

**Cause.** The bursts on a path add up to more than the delay, so no repair can be in time.

**Not tried.** Letting the base layer fall back to a longer lag than the run's, which the contract does not allow.

With [probes](bug-Y4-heavy-bursts.md) and [listeners' retries](../listeners-retries.md), that festival's starvation at 0.5 s is 3.47 s.

## The bound

A packet cannot cross a link during a burst. On a row with loss *p* in stretches of *b*, it meets one at each hop with chance *p*. It then waits for the rest of that, and for *p* / (1 − *p*) more on average.
At 20% and 100 ms that is 15 ms a hop, with a deviation of 41 ms. A picture whose waits pass the delay is missing, whatever radios and planners do.

The table is of a model with only those waits: no limit on airtime, and no time to ask or think. Each row is one random hour.

| Delay, s | Hops | Pictures late | Times that three seconds in a row each have a late one | Times with no timely second for 3 s |
|---|---|---|---|---|
| 0.5 | 4 | 0.09% | 0 | 0 |
| 0.5 | 6 | 0.3% | 2 | 0 |
| 0.5 | 12 | 2.8% | 57 | 0 |
| 0.5 | 16 | 7.7% | 245 | 21 |
| 1 | 12 | 0.02% | 0 | 0 |
| 1 | 20 | 0.3% | 1 | 0 |
| 1 | 36 | 5.4% | 105 | 2 |

The last column binds any system. The one before it is about what binds a stream with a keyframe each second.

**The product was well short of the bound.** These are simulated rows, with one minute each at 20% in bursts of 100 ms.

| Hops | Delay, and the longest starvation, s | `run` asked for |
|---|---|---|
| 2 | 0.5: 3.17 | 0.8 |
| 4 | 0.6: 4.59. 0.8: 1.29 | 0.9 |
| 13 | 1: 4.39. 1.2: 2.94. 1.4: 2.95 | 1.3 |
| 25 | 1.4: 4.70. 1.7: 2.12. 2: 2.35 | 1.7 |

## Where the delay went

Each base packet was traced to each relay of such rows.

1. **The head-end's own queue took up to 0.25 s.** It paced the base layer at one slot a frame, though senders would have lent it all of theirs.
2. **Radios gave breaks up.** The limits on what is worth fetching were shares of the delay. At 0.5 s, behind that queue, two bursts in a row were never fetched.
3. **A late picture cost a whole second**, until the next keyframe.

**Fix.** A short delay now keeps the usual one's limits for the base layer. Gateways tell the head-end the delay. While it is short for the mesh's depth, and some link loses over 5%, the base leaves at four times its pace, and keyframes come each half second.

These are the mean and the worst of four seeds' longest starvations, in seconds, in 30 s of simulated loss. They are of a prototype that hastened from the start.

| Change | 2 hops, 0.5 s | 4 hops, 0.5 s | 8 hops, 0.5 s | 13 hops, 1 s |
|---|---|---|---|---|
| None | 3.2, 5.0 | 6.0, 8.2 | 14.7, 18.5 | 2.7, 2.8 |
| The faster base | 1.2, 1.4 | 4.1, 5.6 | 8.2, 12.1 | 2.6, 2.7 |
| Two keyframes a second | 1.1, 1.9 | 2.9, 4.4 | 7.2, 8.5 | 3.2, 5.1 |
| Both | 0.9, 0.9 | 2.8, 4.2 | 5.7, 8.1 | 2.4, 2.5 |
| **Both, and breaks are fetched** | | 1.5, 2.4 | 4.1, 7.1 | 1.3, 2.0 |
| Not kept: both, with four keyframes a second | 0.8, 0.9 | 2.8, 4.0 | 5.9, 8.1 | 2.4, 2.5 |
| Not kept: all three, and a lease that is always 0.4 s longer | | 1.5, 1.6 | 4.5, 7.1 | 1.5, 2.0 |

As built, the worse of two seeds' minutes was 0.6 s for 2 hops at 0.5 s, 1.4 for 4 at 0.6, 1.9 for 8 at 0.8, 2.4 for 13 at 1, and 3.3 for 25 at 1.4.

**Cost.** In haste, more of the same bytes go to keyframes. What that does to the picture's quality was not measured. The default delay hastens too, beyond about 36 hops. The rate served rose in every column.

## What is left

In the model of waits alone, promise 4 breaks about once an hour at 10 hops and 0.5 s, 21 and 0.75, 31 and 1, 52 and 1.5, and 101 and 2.5. Each of those delays is 2.3 to 2.7 deviations above the mean wait.
Under two deviations, the warning of `plan` and `run` therefore says that no system could do with the delay.

The product needs about 0.06 s at the head-end, and about half as much again as each wait, to ask and catch up. So it still breaks the promise from 8 hops at 0.5 s, and at 25 hops and 1.4 s.
The warning asks for the mean wait, five deviations and one lease. That is fitted to these rows, and is no guarantee.
At the 1.7 s that it names for 25 hops, one seed in four starved for 3.02 s as the bursts set in. Before the fix two did, for 3.1 s. That is probably [the first lease lapsing](bug-F64-leases-lapse-as-bursts-set-in.md), and was not traced.

On real processes, 4 hops at 0.5 s kept every promise through 39 s of such bursts, with an outage of 0.5 s and a starvation of 1.69 s.

**Tests.** Those named F54 in tests/simulation/test_heavy_loss.py, tests/mac/test_buffer.py and tests/controller/test_slow_paths.py, and tests/head_end/test_haste.py.
The expected failure has 13 hops at 0.5 s, where the waits alone break the promise six times an hour.
