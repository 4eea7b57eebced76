# W604: a drain or a guarantee was not stored during a long rescue

**Found by** an independent tester, a model, on real processes under 60% loss. The answer blamed a missing majority, the roof went on sending, and `audit` failed.

**Cause.** Nothing is committed during a rescue, or by a controller that hears no gateway. M4's fix lifted both rules, but only for an order that changes the mesh.

**Fix.** They are lifted for any order that waits.

**Test.** `test_w604_…` in tests/simulation/test_orders_in_time.py. The case with no gateway was found by reading the same code.

**Cost.** Such an order ends a rescue that has run for 2.4 s less a lease. If the loss goes on, another is called.
