# W1703 and W1788: without the emulator, the page's layers follow the plan

**Found by** models, on real processes over IP. With 100 relays the page said that a cut cost 86 viewers a layer, and none had lost one (W1703). After a gateway had stuttered, it said 6 Mbps for at least 18 s while a roof served three layers (W1788).

**Cause.** Relays [measure their darkness](../measured-darkness.md), but not their layers. So the page counts a layer as lost from a cut until the next plan, although the delay hides that. It also misses what a sender or a relay holds back by itself, which is the likely cause of the second.

**Fix.** Relays report each change of layers, with [running totals](../running-totals.md) ([W2026](bug-W2026-the-plan-stood-for-what-was-served.md)).

**Tests.** Those named W1703 and W1788 in `tests/standalone/test_tallies.py`.
