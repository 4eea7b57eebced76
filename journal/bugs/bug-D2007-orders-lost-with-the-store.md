# D2007: all orders were lost with the store, if the head-end was out of reach

**Found by** a tester, a model. This also ends most of what [L105](bug-L105-added-roofs-outlive-the-store.md) had left.

**Cause.** The leader waited for the orders only of a head-end that it heard. Otherwise it leapt to a higher epoch with none, and the head-end gave up its copy for that commit.

**Fix.** A leader that is behind the air commits nothing until it hears a head-end, and leaps only with the newest orders. One that has no orders, and has heard of no epoch and from no head-end, answers no request yet. On real roofs each head-end keeps the orders on its disk, so they also survive its reboot.

**Cost.** A restore no longer gives up later orders, unless the head-ends' files are deleted. A new network's first order waits until a head-end has started. Orders are still lost if the store is, and the head-end that takes over has neither read nor kept them.

**Tests.** `test_d2007_...` and `test_l105_...` in tests/controller/test_lost_orders.py.
