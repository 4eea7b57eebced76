# W600, W542: `apply` stopped the only path that worked

**Found by** a tester, a model, on real processes. An `apply` replaced a roof by one whose machine was down. It exited 0, and the roofs behind went dark.

**Cause.** The old path is kept only if no other is proven, and `bridged` judged that by the mesh file alone. So a drained roof, a dead one or a link that loses 90% counted.

**Fix.** It judges as the check for stranding does, with drains, failures and losses (`Hindrances.relies_on_the_new`). A link that the same `apply` mends is not proven either.

**The same elsewhere (W542),** found by a developer, a model. The wait for the new roof's machine covered added roofs, and not one that was put back. It now covers any that the works have ordered to start.

**Cost.** Such an `apply` takes two epochs.

**Tests.** Those named W600 and W542 in `tests/faults/test_replaced_paths.py`.
