# F1224: one district's loss was taken for the whole city's weather

**Found by** spoiling the links inside 9% of a clean city. Every link was then believed unusable, and the rescue was called.

**Cause.** The weather is the median rise over well-measured links. A link that has never lost a packet is never reported again, so it never counts as well measured.

**Fix.** There is no weather while most links from the gateways are spotless and under a third of the relays have a measurement.

**Test.** `test_f1224_*` in tests/controller/test_losses.py.
