# K12: the test of bad leaves did not count the others' layer changes

**Found by** a model that checked the judges, in [this entry](../checking-the-judges-behind-a-delay.md).

**Cause.** The count was dropped when the tests were rewritten for [the new transport](../tests-of-the-new-transport.md).

**Fix and test.** `test_bad_leaves_cost_...` counts them again.
