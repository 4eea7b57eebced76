# T39: `setup` again swapped the head-ends if they were named in the other order

**Found by** an independent tester, a model, who then found both head-ends at the wrong address, and the city dark.

**Cause.** The fix of D16 kept the numbers of controllers and groups with their hosts, and left out head-ends.

**Fix.** They go through the same function.

**Test.** `test_a_head_end_keeps_its_number`.

**Cost.** None.
