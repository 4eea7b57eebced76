# W642: a withdrawal that 7de563e stored cancels a new file's guarantee (open)

**Found by** a tester, a model. `guarantee AP 0` under 7de563e, and then a first start of 0.4.0 with another `least_mbps` in the file, leaves no guarantee.

**Cause.** That store holds `(AP, 0)` and a fingerprint that leaves access points out. It is the same whether or not the file has changed since.

**Weighed.** Dropping old withdrawals would lose a confirmed order for everybody whose file is unchanged. So the withdrawal holds for the file with which 0.4.0 first runs. `guarantee` with the new rate puts it right.

**Test.** The expected failure in tests/faults/test_released_orders.py.
