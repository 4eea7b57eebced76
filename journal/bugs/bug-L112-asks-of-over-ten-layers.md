# L112: with 11 to 15 layers no ask reaches a gateway

**Found by** a tester, a model, in simulation.

**Cause.** An ask had four bits for each layer. Past ten layers that is longer than a fact may be, and the radio dropped the relay's whole order with it.

**Fix.** A count has three bits with 11 to 13 layers, and two with 14 or 15. The controllers already make up for capped counts, and still learn each layer that is asked for. Nothing changes up to ten layers.

**Test.** `test_l112_asks_*` in tests/relay/test_scant_reports.py.
