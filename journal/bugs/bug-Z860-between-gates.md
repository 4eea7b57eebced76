# Z860: packets passed the sender's gate too late to reach the air

**Found by** a full run of CI. In `test_twelve_relays_…`, 4,358 packets were sent and 4,257 carried, where 1% more is allowed.

**Cause.** The sender's gate and the link's used one deadline, but the kernel needs time to get from one to the other. Gates that wrote their times into each packet measured 5 to 7 µs at the median, and 17 to 30 µs at the 99.9th percentile.
That matters when many packets leave near the deadline, as they do when two transmitters share a slot and a core. The second waits while the first one's packet crosses the bridge, where every port tried every link's rule. It then sent its packet for warming the caches, though it was already late.

**Fix.** The sender's gate shuts 20 µs early, or by a quarter of the allowed lateness if that is less. The frame, the link's gate and the test are unchanged.
The margin alone would have doubled the drops. So a late transmitter no longer warms the caches, and the bridge finds a link's rule in one look-up.

Each pair of rows is worked out from the times in one run, with all transmitters held to one core, beside two processes that churned memory:

| | Margin, µs | Dropped by the sender | Lost between the gates |
|---|---|---|---|
| Before | 0 | 8.9% | 1.06% |
| Before | 20 | 16.2% | 0.00% |
| With the shorter wait | 0 | 4.7% | 0.41% |
| With the shorter wait | 20 | 8.2% | 0.00% |

**A wrong guess.** Load on the memory alone did not show it: 0.01% were lost between the gates.

**Test.** `test_z860_…` in tests/trial/test_edges.py.

The trial's test then ran eleven times beside processes that churned memory, and the two counts differed by at most 0.06%. It passed seven times of seven on three cores, and twice of four on two.
In both failures no plan led round the killed relay in 30 s, while the controllers' store kept losing its majority. The store uses the cables, which have no gate, so the likely cause is a want of CPU.

**Cost.** A packet in the last 20 µs is dropped, though it might have been in time. A pause of the kernel that outlasts the margin still loses one between the gates.
