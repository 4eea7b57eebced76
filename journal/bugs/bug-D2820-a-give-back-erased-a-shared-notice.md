# D2820: a give-back erased a notice that two access points shared

**Found by** a tester, a model. One notice stood at mill and hall, and a second at mill alone was lost with the store. When that was given back, mill lost the first.

**Cause.** The merge chose a side for each access point, which cut the shared notice in two. It then ordered the pieces one by one, and a notice replaces any for exactly the same places.

**Fix.** The pieces of one notice are joined again, and none replaces another.

**Cost.** None.

**Test.** `test_d2820_...` in tests/model/test_lost_orders.py.
