# F683: a guarantee made a fifth layer change in a minute

**Found by** an independent tester, a model, on real processes. After three orders about another street, a roof's first guarantee gave 5, 3, 5, 3, 4 and 5 layers.

**Cause.** Since F601's fix a guaranteed roof refused no rise, and here the layers came in two steps. For the same reason a guarantee of the base layer alone let all the others flicker.

**Fix.** The row carries the number of layers that meet the guarantee. A relay that has used up its changes takes only the rise that reaches them, and goes no higher.

**Failed attempt.** That alone passed the unit test, and the tester's script still failed. The delay held pictures of the first step, which were played as soon as the rise was allowed. A relay now passes over those too.

**Tests.** Those named `test_f683_…` in tests/simulation/test_orders_in_time.py.

**Cost.** A byte in the row for each guaranteed layer. After several orders, a rise that falls short of a guarantee may wait for up to a minute, as any other does.
