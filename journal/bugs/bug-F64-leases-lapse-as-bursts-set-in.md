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

Test: the one named F64 in `tests/simulation/test_heavy_loss.py`.
