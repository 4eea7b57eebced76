# F54: a short delay breaks promise 4 on links that lose heavily (open)

**Found by** a tester, which is a model, on real processes. On 12 hops that lose 20% in bursts of 100 ms, `--delay 0.5` gave an outage of 7.5 s, and `--delay 1` one of 3.2 s. The default gave none.
With frames of 50 ms, 10% single loss is enough at 0.5 s. In simulation, old-town-real's festival starves a relay for 6.7 s at 0.5 s.

**Cause.** The bursts on a path add up to more than the delay, so no repair can be in time.

**Not tried.** Letting the base layer fall back to a longer lag than the run's, which the contract does not allow; and more frequent keyframes when the delay is short.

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

**The product is well short of the bound**, so the bug stays open. These are simulated rows, with one minute each at 20% in bursts of 100 ms.

| Hops | Delay, and the longest starvation, s | `run` asks for |
|---|---|---|
| 2 | 0.5: 3.17 | 0.8 |
| 4 | 0.6: 4.59. 0.8: 1.29 | 0.9 |
| 13 | 1: 4.39. 1.2: 2.94. 1.4: 2.95 | 1.3 |
| 25 | 1.4: 4.70. 1.7: 2.12. 2: 2.35 | 1.7 |

By the code, a relay gives a hole up 0.11 s before it is due, each burst adds a request and a catch-up, and a late picture costs all until the next keyframe.

**The warning.** `plan` and `run` ask for the mean wait, four deviations, one lease and 0.3 s. The last was fitted to those rows, so it is an estimate and no guarantee. Its test is `test_f54_*` in tests/controller/test_slow_paths.py.
