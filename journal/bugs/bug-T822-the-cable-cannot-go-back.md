# T822: once every gateway is dead, no other roof can be given the cable (open)

**Found by** a tester, a model. The only cable was moved, the new gateway died, and the old file was refused: "no gateway is running". A gateway that had been removed can be put back.

**Cause.** `_resolve_mesh` wants a running gateway of the mesh in force, to put the change on the air. No fix has been tried.

**Test.** The expected failure in tests/simulation/test_moved_cables.py.
