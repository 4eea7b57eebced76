# F23: a relay that is back after minutes crashes at the next switch

**Found by** the swarm's long absences (seed 23, 15 relays), as a `ZeroDivisionError` in `Asking.switched`.

**Cause.** A relay's counts of its feeders decay with the time between requests. After minutes they all underflow to 0, and a switch divided by their sum.

**Fix.** A switch drops the feeders whose count is 0. It costs nothing.

**Test.** `test_f23_...` in tests/relay/test_asking.py, which failed without the fix.
