# Why restarted relays had only the base layer

**Problem.** The worst 5 s of a bad night had 0.15 of a fresh plan's rate, always at a relay that had lately restarted. [The last attempt](returning-districts.md) blamed its short lag.

A trace of the age of each sender's packets showed that the lag is only where it hurts. The encoder fills 84% of a sender's slots, so a backlog drains at a sixth of the speed at which it arose.
A break of 0.4 s keeps a branch late for 2 s, the breaks of a dozen repairs add up, and a new path inherits the old one's lateness by fetching its queue. Relays that play 2.5 s behind never notice.

An *episode* is the 17 s round a power cut from nights 1 to 4, 8, 14, 15, 18 and 21, or round the storm's first restart with two seeds. Each figure is the geometric mean of those eleven, simulated once each.
One episode's worst 5 s moves by a factor of two between like variants, so the first percentile of access points says more.

| Build | Worst 5 s, Mbps | First percentile | Longest outage, s |
|---|---|---|---|
| Before | 0.88 | 1.56 | 1.31 |
| A: [lateness does not spread](bugs/bug-L3-lateness-spreads.md), and a dark relay bridges no upper layer | 0.99 | 1.77 | 1.29 |
| B: A, and a restarted sender skips a long queue that it could not play | 1.05 | 1.87 | 1.29 |
| B, and each layer leads the next by 0.15 of the delay, for 0.04 | 1.41 | 2.27 | 1.21 |
| B, and a returning district is planned for at once, with no patch | 1.14 | 2.12 | 1.53 |
| C: B, and [no dear slot is taken for an unheard relay](bugs/bug-L2-a-patch-at-any-price.md) | 1.53 | 2.41 | 1.38 |
| C, and news of a returning district waits 0.2 s, for 0.5 | 1.49 | 2.41 | 1.43 |
| The same, and no second plan is tried meanwhile | 1.46 | 2.27 | 1.39 |
| C, and every restarted relay starts 0.35 s later, as those among lossy links did | 1.40 | 2.48 | 1.51 |
| D: C, and it starts 1 s after its boot, or as soon after as it can | 1.53 | 2.55 | 1.30 |
| D, with a lead of 0.15 | 1.65 | 2.81 | 1.28 |
| D, with a lead of 0.24 | 1.81 | 2.56 | 1.32 |
| **E:** D with 0.15, but dear slots are taken until each unheard relay has a lit neighbour | 1.49 | 2.65 | 1.20 |

E gives up some rate for promise 4: without it a deep district could be found a hop at a time, at about a second each.
D has one constant in place of two, and a relay no longer asks whether its links are lossy. The storm's outage of 1.59 s was one of those two.

Two things changed after these runs, because existing tests failed. A restart must cost under a second, so D's wait is 0.85 s. Its cost is that a relay which could show a picture 0.4 s after its restart now shows it after 0.94 s.
And a dark relay bridges upper layers as before, since under bursts it would otherwise drop what its branch needs.
