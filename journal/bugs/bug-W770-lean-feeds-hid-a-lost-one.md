# W770: a burst of lean feeds hid that an earlier feed was lost

**Found by** a model, rerunning F684's script on real processes. One dip in two still froze viewers for 0.3 s. The cause is from reading the code.

**Cause.** A gateway reports its last eight gaps between feeds, and every lean feed leaves one. When a line cleared, over eight could come between two reports, and push out the gap of a feed that was really lost.

**Fix.** The two oldest gaps are joined, so none is forgotten.

**Test.** `test_w770_…` in tests/head_end/test_dips.py failed without the fix.

**Cost.** A few packets may be sent twice.
