# T664: an added roof that stands in for its replacement is not started again (open)

**Found by** a tester, a model, on real processes, after a launch, a join, or the loss of its machine's disk under a deputy.

**Cause.** The works start only roofs of the applied mesh, in which it is removed.

**Fix.** None tried yet. They should go by the mesh that is ordered meanwhile.

**Test.** The one named T664 in `tests/faults/test_replaced_paths.py` is expected to fail.
