# Z1760: controllers that are starved of CPU do not found their store

**Found by** a model, running the script of [T5](bug-T5-founding-needed-everyone.md) again. **Fixed as [T2051](bug-T2051-starved-controllers-kept-founding.md).** It costs time, and no wrong answer was seen.

Five controllers are killed and restarted, while one of them reaches only one other. A relay is killed 10 s later.

| The cluster's three cores | The repair was committed after |
|---|---|
| To itself, with the air at 0.88 of real time | 1.8 s |
| Shared with another cluster, with the air at 0.35 to 0.5 | 30.8 s once, and twice not in the 30 s that the script waits |

**Likely cause.** In the one failure whose logs were kept, controllers that were not cut from each other kept saying that no majority answers, and did so before any cut too. A status must come within `roll.ANSWER_S`, which stretches with the network's round trip but not with a busy machine.
Two such clusters that shared the cores were not ready in 90 s with no cut at all, so the comparison without the half cut could not be made. T5's one slow try and [Z863](bug-Z863-tests-that-fail-on-few-cores.md) may have the same cause.

**Not tried.** The roll could wait longer after an answer that came late, as `Patience` does for swaps.

**Test.** None yet, since it has been shown only by overloading real processes.
