# T26: a replay's cache was trusted after a power cut

**Found by** an independent tester, a model, from reading the code.

**Cause.** The cached files had no checksum, so one of the right length with a block of zeros was decoded or sent to viewers.

**Fix.** Each has a checksum, and one that fails it is made again.

**Test.** `test_t26_…` in tests/head_end/test_launch.py.

**Cost.** None. Clips of earlier releases were never reused.
