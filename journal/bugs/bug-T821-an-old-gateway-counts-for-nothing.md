# T821: an old gateway that stood in counted for nothing

**Found by** a tester, a model, who was trying F100's fix. Before that fix, such an `apply` was refused.

**How it showed.** The only cable was being moved, and the new gateway's machine lost power. The old gateway played on. But `/status` said "No gateway is live", the `apply` that would undo the move was refused, and a restart waited for ever.

**Cause.** `World`, `_resolve_mesh` and `Conductor._reaches_a_gateway` each took the gateways from the mesh that was ordered.

**Fix.** The desk tells the world whose cables are in, and `World.gateways` has those with the mesh's. All three use it.

**The same mistake elsewhere**, found by reading. A `drain` did not name those whom only the old gateway fed. A cut of that gateway's cable was not recorded, `"cables": ["all"]` missed it, and the page's faults and metrics left it out.

**Wrong guess.** That this would also replace T824's `_unfed_goal`. That remembers a failure of the new gateway, which no list of gateways shows, so it stays.

**Tests.** Those named T821 in tests/faults/test_replaced_paths.py.

**Cost.** `/mesh?hindrances` has one more field.
