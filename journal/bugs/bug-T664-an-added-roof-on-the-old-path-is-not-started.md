# T664: an added roof that stood in for its replacement was not started again

**Found by** a tester, a model, on real processes, after a launch, a join, or the loss of its machine's disk under a deputy.

**Cause.** The works started only roofs of the applied mesh, in which it is removed. After a join, a founder that stood in and was not running stayed off for the same reason.

**Fix.** They go by the mesh that is ordered meanwhile, which keeps the old path.

**Tests.** Those named T664 in `tests/faults/test_replaced_paths.py`. **Cost.** None.
