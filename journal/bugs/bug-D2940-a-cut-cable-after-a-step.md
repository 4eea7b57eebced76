# D2940: after a step of all clocks, a gateway whose cable is cut collides for good

**Found by** a tester (a model), on real processes. Two gateways with radios were joined by backhaul, and all clocks stepped by 1 ms. One gateway's cable was cut later, and there were about 1,200 overlaps in 30 s. Over IP, with a step of 5 s, it went dark instead.

**Cause.** Only a cable could confirm the old time. So that gateway restarted on its wall clock, took an epoch from its neighbour, and sent, while the others kept the old time.

**Fix.** A stamp that covers a gateway's own frame confirms its time too (`OwnTime.hear_stamp`). The script then shows no overlap and no gap over 0.2 s, also over IP and with a radio path.

**Cost.** A gateway that has lost every head-end follows a step later by up to a lease.

**Left, by reading.** A gateway whose cable is cut cannot be told to follow a step. It follows once the stamps stop, but they go on if a gateway with no radio ignores a small step. One that reboots with its cable cut cannot learn the old time. [D2941](bug-D2941-a-gateway-returns-after-a-step.md) is of the same kind.

**Test.** `test_d2940` in tests/standalone/test_own_time.py.
