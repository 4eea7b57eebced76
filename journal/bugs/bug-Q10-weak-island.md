# Q10: a weak link on an island stopped the planner, or lowered the rate

**Found by** an independent tester, a model, on real processes. `plan` exited 2 with a colliding plan, for a link losing 90% that no gateway reaches.

**Cause.** Once any relay was behind an unusable link, the tree of last resorts spanned islands too. Their ends are not marked faint, so the search sized slots for that link, and a loss over 1 gave NaN.

**Fix.** The tree spans only what a gateway can reach.

**Test.** `test_a_weak_link_that_no_gateway_reaches_changes_nothing` in tests/planner/test_lossy_cities.py.

**Cost.** One more flood of the mesh, only where there are such relays.
