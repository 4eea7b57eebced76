# W2035: a guarantee that could not be met took down one that was

**Found by** a model as tester, on six roofs over IP.

**How it showed.** A guarantee of 6 Mbps behind a link of 3 stayed unmet, and another access point's met guarantee of 6 fell. In the simulator the
first gained 0.4 Mbps and the second fell to 4.8. It needs no backhaul: with a frame too small for a long branch, both ended at 4.4 Mbps.

**Cause.** Unmet guarantees were ranked by their rates, lowest first. Thinning a layer brings part of it to whoever has no room for all of it, so that
always ranked better, though it thins the layer for everybody and meets nothing. Given in the other order, the greedy steps could not widen the ladder at all,
since the hopeless lane was pinned at its thinned layer.

**Fix.** `guarantee_rank` compares whole layers first, and rates only among equals. `honour` also tries raising all guarantees a whole layer at a time,
where one that is stuck keeps its whole layers and holds nobody up.

**Not chosen.** Capping each guarantee at its widest path would have mended only backhaul. Counting unmet guarantees first would let two high ones
starve a low one, where the manual says that the lowest is served first.

**Cost.** Beside another guarantee that it would spoil, an unmet one gets up to a layer's part less: 2.0 Mbps for 2.4, and 3.6 for 4.4, in the test.

**Test.** `test_w2035_...` in tests/simulation/test_orders_with_backhaul.py.
