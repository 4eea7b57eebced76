# F1407: a trunk and the leader die in a deep, lossy strip (open)

**Found by** simulating a strip of 359 relays and 52 hops, with real links' losses. Two seeds of twelve broke promise 4.

| Longest starvation, s | Seed 1 | Seed 6 |
|---|---|---|
| Before [F1400 to F1405](../starving-relays.md) | 3.19 | 3.24 |
| With them | 3.54 | 3.23 |
| With that day's later changes | 3.34 | 2.87 |

**Trace.** The worst relays' starvations count from 0.7 to 0.8 s before the blow, since bursts had just made one picture late. The new leader first commits a search's plan, so its repair waits a further lease.
Tables then cross the dark more slowly than epochs follow each other. The rescue is called 1.9 s after the blow, and needs over 0.9 s to cross the strip.
Meanwhile 1,500 to 4,000 facts wait in the radios, and did so before the blow, in all three builds.

**Not tried.** After one failure the rescue is left until 2.2 s less a lease, whatever the district's depth. That could allow for its hops. A new leader could also wait for its first reports before it commits an improvement.

**Test.** None yet. The strip was cut from a city that the project's generator does not draw.
