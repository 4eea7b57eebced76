# W1151: the `apply` that left a thin cable was refused as darkening somebody

**Found by** a tester, a model, on real processes, before any release had it.

**Cause.** A trial counts a starved cable as a link that is down, from the gateway to itself. The mesh on trial no longer had that gateway, so nothing took that link out again, and it reached the planner, which must never see one.

**Fix.** A trial passes on only the cables of its own mesh's gateways.

**Test.** `test_w1151_...` in tests/simulation/test_rollouts.py.
