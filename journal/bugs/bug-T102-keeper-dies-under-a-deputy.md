# T102: a killed keeper's nodes did not come back under a deputy

**Found by.** An independent tester, a model.

**How it showed.** Its group, or with the head-end's keeper the whole city, stayed dark.

**Cause.** That of [X1](bug-X1-a-keeper-dies-under-a-deputy.md).

**Fix.** That of X1.

**Tests.** `test_x1_` in `tests/cluster/test_lost_air.py`. The tester's script for a relays' keeper showed gaps of 4.5 s while three clusters shared its four cores, and of 0.5 s once they had ended. That for the head-end's passed.
