# W642: a withdrawal that 7de563e stored cancels a new file's guarantee (open)

**Found by** a tester, a model. `guarantee AP 0` under 7de563e, and then a first start of 0.4.0 with another `least_mbps` in the file, leaves no guarantee.

**Cause.** That store holds `(AP, 0)` and a fingerprint that leaves access points out. It is the same whether or not the file has changed since.

**No reading of the store can fix it.** 7de563e was run twice on real processes, with 0.4 and with 0.8 Mbps in the file, and the guarantee was withdrawn each time.
Both state folders had the same files, none of them a copy of the mesh, and their decoded commits were equal but for the run's id.
Started with a file of 0.8, the first must give the guarantee and the second must keep it withdrawn. So one of the two is wrong under any rule.

**Weighed.** Dropping old withdrawals would lose a confirmed order for everybody whose file is unchanged. The old run's record has the old file, but it may be anywhere, or deleted.
So the withdrawal holds for the file with which 0.4.0 first runs. Upgrade first and change the file afterwards, or give `guarantee` with the new rate.

**Test.** The expected failure in tests/faults/test_released_orders.py.

**Since 0.5.0** it is not silent. The first start on such a store names each access point whose filed guarantee an old order lowers, and says how to give the new rate.
