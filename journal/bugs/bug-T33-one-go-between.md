# T33: the head-ends' detour tried only the lowest controller

**Found by** an independent tester, a model, on real processes: one failed line between sites darkened a district.

**Cause.** A head-end chose the lowest controller that answered it, whether or not that one reached the other head-end.

**Fix.** Each tells the other which controllers answer it. They try all until they hear each other, and then use one that both reach.

**Test.** `test_t33_…` in tests/head_end/test_takeover.py.

**Cost.** One more field between the head-ends.
