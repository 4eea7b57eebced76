# T821: an old gateway that stands in counts for nothing (open)

**Found by** a tester, a model, who was trying F100's fix. Before that fix, such an `apply` was refused.

**How it shows.** The only cable is being moved, and the new gateway's machine loses power. The old gateway plays on. But `/status` says "No gateway is live", the `apply` that would undo the move is refused, and a restart waits for ever.

**Cause**, by reading: `World`, `_resolve_mesh` and `Conductor._reaches_a_gateway` take their gateways from the mesh that was ordered, and not from the one that is stored. No fix has been tried.

**Test.** The expected failure in tests/faults/test_replaced_paths.py.
