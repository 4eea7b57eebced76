# W1703 and W1788: without the emulator, the page's layers follow the plan (open)

**Found by** models, on real processes over IP. With 100 relays the page said that a cut cost 86 viewers a layer, and none had lost one (W1703). After a gateway had stuttered, it said 6 Mbps for at least 18 s while a roof served three layers (W1788).

**Cause.** Relays [measure their darkness](../measured-darkness.md), but not their layers. So the page counts a layer as lost from a cut until the next plan, although the delay hides that. It also misses what a sender or a relay holds back by itself, which is the likely cause of the second.

**Not fixed.** Relays would have to report each change of layer too.

**Test.** The one named W1703 in `tests/standalone/test_spells.py` is an expected failure. W1788 has none.
