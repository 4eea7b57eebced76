# T25: seqs and the radios' addresses ran out

**Found by** an independent tester, a model, from reading the code. Neither had been seen in a run.

**Cause.** An order and an inbox gave a seq 32 bits, which a layer of 6 slots fills in 8 days at 1 ms; each gateway would then have crashed at every start. An inbox kept an address in 47 bits,
which 900 relays under loss fill in about 80 days; every relay would then have heard nothing.

**Fix.** Orders and inboxes keep the whole seq. A header still has room for only its low 32 bits, which is enough because nothing but differences between seqs matters, as in RTP. The model does not play the counting
of wraps. An inbox keeps an address's low bits, and takes the latest address that has them.

**Test.** `test_t25_...` in tests/simulation/test_long_absences.py skips to just before both limits, and plays across them under loss.

**Cost.** Four bytes more for each item between a relay and its radio. None on the air.
