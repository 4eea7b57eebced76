# T11: a second copy of the head-end's role darkened the city

**Found by** an independent tester, a model, on real processes: 18 s dark of 20.

**Cause.** The keeper claimed nothing on its machine, and the conductor hung up on a role's holder for any newcomer. So the two evicted each other for ever.

**Fix.** The keeper claims the role by a name in the kernel before it calls anybody, and a second copy exits 2. The conductor also keeps a live holder, and tells a newcomer that the role is taken.

**Test.** `test_t11_…` in tests/testbed/test_listening.py, and tests/testbed/test_keepers.py for the conductor.

**Cost.** None.
