# F64: leases lapse for seconds as bursts set in

**Fixed. Found by** a change to the reports, which moved a fault test's starvation from 2.88 to 3.06 s. Other seeds then showed that it had passed by luck.

When 20% loss in bursts sets in on 20 hops, stamps come too late for a lease of 20 frames, and most of the row stops sending. The leader lengthened the lease only once the median link was reported to lose heavily.
But relays whose leases have lapsed speak only in their turns, so their reports of loss took 2.2 s.

After 0.8 s the leader already knows that links go and come back, that a fifth of the relays are dark, and that no failure explains it. It now takes that as enough.

| Longest starvation, s | Seeds 0 to 9 |
|---|---|
| Before | **3.09**, 1.12, 2.88, 1.28, **3.32**, 1.47, **3.32**, 1.06, 2.48, 1.53 |
| After | 1.69, 1.12, 1.89, 1.28, 1.87, 1.47, 1.78, 0.99, 2.48, 1.77 |

Seeds 10 to 13 gave 1.14 to 2.24. A few dark relays are not enough, since a large lossy city always has some, and every repair waits out the lease.

## Two seeds in 36 still broke it

In seeds 8 and 10 the starvation was 3.07 and 3.11 s. Relays with lapsed leases are as slow to say that they are dark as to report loss, and a fifth of them had said so only after 1.6 to 1.9 s.
But within 0.6 s several links had gone and come back. So the relays at such links now count with the dark for a second.

| What counts | Seeds 0 to 35: mean, s | Over 3 s |
|---|---|---|
| Only the dark | 1.54 | 2 |
| Every link that has had a burst | 1.12 | 0, but a cut of all the links round one roof then lengthened a village's lease |
| Three or more that share no relay | 1.20 | 1 |
| **Those at five or more distances from the gateways** | 1.12 | 0 |

Seeds 36 to 71 were then new, and had a mean of 1.10 s and at most 2.76 s. The cost is a lease that is 0.4 s longer for 3 s, in a deep town where a fifth of the relays have bursts within a second.

Test: the one named F64 in `tests/simulation/test_heavy_loss.py`.
