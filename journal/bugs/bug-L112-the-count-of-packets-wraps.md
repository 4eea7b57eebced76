# L112: the 8-bit count of packets hides long bursts

**Found by** a tester, a model. No broken promise was shown.

**Cause.** A listener counts a gap modulo 256, and a sender of five layers sends that many packets in 0.2 s. In simulation a break of 0.1 s was measured as 5.1% loss, and one of 0.22 s as 0.7%.

**Fix.** The listener adds the number of wraps that best fits the gap's length at the sender's recent pace. It does not if the count has moved no further than chance loss explains, since the sender was then probably silent.
A wider count would have changed the header of every packet.

**Tests.** `test_l112_*` in tests/relay/test_neighbours.py and tests/simulation/test_known_costs.py.

**Cost.** A cut of up to 64 frames now reads as its full share of loss for a second or two, as it always did behind a slow sender.
A burst of 256 to 260 packets, or a multiple of 256 more, is still taken for silence: about 2% of long bursts on a link that is otherwise clean.
