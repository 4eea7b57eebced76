# T820: the only cable was pulled before the new one worked

**Found by** a tester, a model, on real processes. The head-end could not reach the new gateway's machine, and the city went dark for good.

**Cause.** The old path stood until the new gateway ran, and nobody asked whether it was connected. F100's fix made that easy to meet, but an added gateway had the same fault.

**Fix.** The old path stands while some access point would depend on a gateway that is down, or that no head-end reaches.

**Failed attempt.** It first stood even when the old gateway had no video either. That broke T113's test, and a new gateway could then never have started.
So with every head-end down the change still goes ahead on trust.

**Test.** `test_t820_...` in tests/faults/test_replaced_paths.py.

**Cost.** The audit calls a long wait a breach, as in [W724](bug-W724-an-apply-waits-for-a-machine.md).
