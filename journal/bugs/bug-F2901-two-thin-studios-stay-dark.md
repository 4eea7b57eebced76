# F2901: two head-ends on thin uplinks leave the city dark (open)

**Found by** a tester (a model), with `finds/fifth-takeovers/thin-studios-stay-dark.py`. With 1.2 Mbps from each of two head-ends, neither keeps a tenure (3 runs of 3, and one at 1.6 Mbps). A lone head-end plays on. Release 0.5.0 goes dark too.

**Cause, as read.** A standby alone sends 1.06 Mbps of claims, words and beats. That does not shrink on a full line, so claims wait in its queue until tenures lapse.

**Not tried.** F2621's remedy for a gateway's way up could serve a head-end's too.

**Test.** tests/test_open_finds.py, expected to fail.
