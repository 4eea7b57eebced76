# F16: failing seeds left the documents with no fix shown (open as F8)

**Found by** a review of the project's documents against its earlier results.

**Cause.** The list of known breaches was rewritten from new runs, and nobody ran the old seeds again.

**What became of them.**

| Seed | Longest outage, s | Now |
|---|---|---|
| Swarm 232211, and 250164 of 900 | 0.61, 2.08 | Kept. |
| Swarm 34317 | 0.02 | It is another run, since the swarm no longer draws frames of 40 ms. Its fault was [F7](bug-F7-long-frames.md), which has a test of its own. |
| Swarm 241039 of 400 | 3.48 | Frames of 20 ms: [F8](bug-F8-deep-and-crowded-cities.md). |
| Swarm 240321 of 400 | 3.32 | A crowded frame: F8. |
| Outside checker 1000604 | Under 3 | No clause is broken. |
| Outside checker 1005007 | 3.57 | A mass reboot in a city of 72 hops: F8. |

**Tests.** The expected failures of F8, in tests/simulation/test_known_breaches.py, have both kinds.
