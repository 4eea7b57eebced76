# W781: both judges blamed an `apply` that had come in time

**Found by** a model, in random simulated runs that move cables (F100).

**Cause.** They looked only at the mesh in force 3 s after the order. If a second `apply` was then keeping an old path standing, that mesh was neither's.

**Fix.** An `apply` that another has followed also passes if its own mesh was in force at some time in its 3 s.

**Test.** `test_w781_...` in tests/simulation/test_recabling.py. **Cost.** None.
