# D111: an `apply` erased a guarantee or a drain, and a replaced `apply` came back

**Found by** two testers, both models, on real processes.

**Cause.** The orders were worked out from a world that did not know what had been ordered. A guarantee looked like the mesh file's, and an operator's drain like the one that goes with a removal. Another mesh's alteration stayed in the store until some order happened to drop it.

**Fix.** The world keeps what was ordered apart, and only that is stored. A desk drops another mesh's alteration as soon as it opens.
A guarantee that was withdrawn with 0 gives way to a file that sets another rate, since whoever writes that file expects it to hold.

**Tests.** Those named D111 in tests/faults/test_order_client.py.
