# J2442: the slower direction was lost beside a `capacity`

**Found by** a tester (a model), with `finds/second-viewers/slower-direction-still-lost.py`. **Fixed.**

A capacity of 100, with 3 down and 40 up, gave 40 Mbps.

**Cause.** The download and the capacity shared one field, and the capacity won it.

**Fix.** The download then goes to `capacity_out`, and the lowest of the three counts.

**Test.** tests/maps/test_backhaul.py. It failed before the fix.
