# M1: orders that each take one more layer can make a fifth change

**Found by** reasoning about the rule. No run has shown it.

**Cause.** A relay [holds back a layer that keeps coming and going](../standing-orders.md), and so leaves room for two more falls. A fall and a rise, and then three orders that each take another layer, still made five changes in a minute.

**Fix.** Within a minute of an order, a fall that is the minute's fourth change goes to the base layer. Refusing the rise would also have done, but would cost a layer for a minute after any single order.

**Cost.** Those viewers stay on the base layer for up to a minute, where they could have had more.

**Test.** `test_m1_*` in tests/simulation/test_maintenance.py.
