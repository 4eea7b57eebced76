# What a backhaul link really carries

**Problem.** A sender held back the layers that a thin link could not carry, but told nobody. Those beyond it lacked them for as long as the link stayed thin, even with a wider path at hand.
Failures cost layers too. In a simulation of `benchmarks/over_ip.py`'s 200 relays, one death left 60 relays a layer short for 9 s, though their paths allowed all five.

The measure is the *shortfall*: the layers that a relay lacks of those which its widest path allows, as a mean over relays and time. It counts from each event, so it cannot reach 0.
The cities are that benchmark's, with 100 relays and whole layers. Six events come 8 s apart, among the twelve relays nearest the root. All runs are simulated, and all kept every promise.

## Links that are thinner than their file

The sender reports the whole layers that fit (`CapacityFact`), and the planner rates the link at just that. It goes on probing under the lighter plan, and reports when the link is wide again.

| Six throttles to between 1.2 and 5 Mbps, seeds 1 to 12 | Shortfall | Worst seed | Relays short at the end, in all | Plans a run |
|---|---|---|---|---|
| Before | 0.314 | 1.118 | 371 | 2.7 |
| With findings | 0.007 | 0.040 | 0 | 5.3 |

| Question | Choice |
|---|---|
| Use a finding only to choose the tree? | No. The search would go on buying slots for layers that never come, and would not bring the air to a roof behind a thin dish. This was reasoned, and not built. |
| Report Mbps or layers? | Whole layers. A rate between two layers would thin the whole city's ladder for a guess. |
| Plan for a link that has no way round? | No. In a line of three roofs that took three more plans and slowed the recovery, for no gain. |
| What if the sender restarts? | A finding lapses 30 s after it was last repeated. |

A probe's answer may be about frames before the padding began. While the plan still sent every layer, such an answer passed by accident. Under a lighter plan it failed, and cost 8 s. It is now ignored.

## The queue that a failure leaves

A repair brings most of a second of video at once. A link with 5% to spare needs many seconds to drain that. Its sender took a queue of 0.4 s for a thin link, and stopped a layer for 8 s.
The planner made this likely, since it took every link that could carry the stream for as good as any other.

| Three deaths and three cuts, seeds 1 to 12 | Shortfall | Worst seed | Plans a run |
|---|---|---|---|
| Before | 0.049 | 0.116 | 6.8 |
| Findings, and wider ways preferred up to twice the stream | 0.020 | 0.076 | 12.8 |
| With a short, unreported stop just after a failure | 0.016 | 0.078 | 6.2 |
| The same, and a queue of 1 s is borne just after a failure | 0.005 | 0.011 | 6.1 |
| That without the preference for wider ways | 0.009 | 0.029 | 6.8 |
| **Findings, wider ways, and a queue of 0.4 of the delay is always borne** | 0.005 | 0.011 | 6.1 |

Findings alone doubled the plans: each false finding moved the queue to the next tight link, which was then reported in its turn.
The wrong guess was that a sender must know of the failure. Once the queue is borne, neither that nor the short stop gains anything, so both went.

## Left as it is

- A link counts as its thinner direction.
- A link with no way round keeps the slots on the air beyond it, for layers that do not come.

## Why viewers of 200 real relays had 4.3 of 5 layers

The present build has lacked layers only when the machine was full. Each row is one run on 14 cores, with nothing failing.

| Relays | Cores busy | Viewers who lacked a layer in 20 s |
|---|---|---|
| 120 | 86% | None |
| 120, with the benchmark's search back among the viewers | 70% | None. The search took 0.9 s. |
| 200 | 98% | All, the gateway's own too, by 2.7 layers |

So a roof with its viewer takes 0.08 to 0.1 cores, and 200 need 16 to 20. The benchmark's search, which was the chief suspect, is not enough by itself at 120. The first run's own cause cannot be shown any more, and W1701 and W1702 have been mended since. 200 have not been run again on enough cores.

The same mesh has every allowed layer in the simulator, before and after these changes. These were the suspects.

| Suspect | Evidence |
|---|---|
| The machine | A roof with its viewer takes about a tenth of a core, so 200 need 20. Two later runs shared their cores with other work and were void, with about 90% of them or more busy. |
| A head-end that is short of CPU | It did cost everybody layers in small runs, and is mended (bugs/bug-W1701-a-slow-encoder-made-the-line-thin.md, bugs/bug-W1702-a-late-head-end-blamed-its-line.md). |
| The benchmark | With 100 relays on 17 cores, 30 viewers lacked 0.7 layers in the same 20 s. No plan changed, and relays near the root were short while most of those below them were not. Just then the benchmark searched all processes, on the loop that reads for its viewers, and a socket that is backed up gets only the base layer. It now searches before they start. No large run has been made since. |

Through that run's six failures, a viewer lacked 0.000 to 0.139 layers in the 8 s after each, and none froze for over 0.25 s.
The page's count of those who "lost a layer" at a cut is too high (bugs/bug-W1703-layers-by-the-plan.md).
