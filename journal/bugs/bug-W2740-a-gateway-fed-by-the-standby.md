# W2740: the page said that a gateway got no video while the standby fed it

**Found by** a tester (a model), as a lead in `finds/third-speed/FINDS.md`. **Fixed.**

**Cause.** Any head-end's broken cable marked its gateway as unfed. With anybody dark, the page then blamed that gateway.

**Fix.** The cable is still listed. Its gateway is unfed only if no working head-end has a cable to it.

**Cost.** None.

**Test.** `test_w2740_` in tests/faults/test_ailments.py failed before the fix. The tester's run was not repeated.
