# F683: a guarantee can make a fifth layer change in a minute

**Found by** an independent tester, a model, on real processes. After three orders about another street, a roof's first guarantee gave 5, 3, 5, 3, 4 and 5 layers.

**Cause.** Since F601's fix a guaranteed roof refuses no rise, and here the layers came in two steps. One step would have kept both rules.

**Open.** The row could carry the guaranteed layers and not only a mark, so that the relay waits for all of them. That has not been tried. F601's fix stays, since a guarantee that is unmet for a minute is worse.

**Test.** `test_f683_…` in tests/simulation/test_orders_in_time.py is an expected failure.
