# W1153: `drain` said "safe to switch off" though the way round had just failed

**Found by** a tester, a model, on standalone relays, by cutting the other path as the drain began.

**Cause.** The command asked who would be stranded only before it gave the order.

**Fix.** It asks again once the relay is idle, and then names them and exits 2. A failure that the controllers have not yet heard of can still follow any answer.

**Test.** `test_w1153_...` in tests/web/test_orders.py.
