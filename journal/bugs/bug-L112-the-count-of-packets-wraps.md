# L112: the 8-bit count of packets hides long bursts

**Open.** Found by a tester, a model. No broken promise has been shown.

**Cause.** A listener counts a gap modulo 256, and a sender of five layers sends that many packets in 0.2 s. In simulation a break of 0.1 s was measured as 5.1% loss, and one of 0.22 s as 0.7%.

**Not tried.** A wider count changes the header of every packet. The listener could instead infer the wraps from the frames that the gap took. Every short cut would then read as heavy loss, so that needs measuring on lossy cities first.

**Test.** `test_l112_*` in tests/simulation/test_known_costs.py, expected to fail.
