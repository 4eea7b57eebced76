# W463: the drain of a removed roof could not be withdrawn

**Found by** a tester, a model, on real processes. `undrain` said that it was not drained, and it was drained when it came back.

**Cause.** The fix of [D111](bug-D111-apply-erases-other-orders.md) let a drain outlast a removal, but `undrain` still passed over removed roofs.

**Fix.** It withdraws the order, and the desk keeps the roof drained for as long as it is removed.

**Test.** The one named W463 in tests/faults/test_order_client.py.
