# E70: a key that came after its playlist lost a segment

**Found by** an independent tester, a model, who tried the fix of E66 on real processes. A segment was lost at every new key.

**Cause.** Only segments were waited for.

**Fix.** A key or an initial section is due with the first segment that follows it.

**Test.** `test_e69_e70_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** None.
