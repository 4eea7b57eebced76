# W641: the audit misread a guarantee in a record of 7de563e

**Found by** a tester, a model. There any `apply` that changed `least_mbps` replaced an order, but the new audit kept the order.

**Cause.** The rule changed with D111, and the record did not say which one it ran under.

**Fix.** Records are now of version 4, and earlier ones get the earlier rule. An order and an `apply` in one frame are taken in the order of their lines.

**Test.** `test_w641_...` in tests/simulation/test_judges_excuses.py.
