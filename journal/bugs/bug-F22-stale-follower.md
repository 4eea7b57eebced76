# F22: a follower that missed the end of a rescue called no other

**Found by** an independent tester, a model, on real processes.

**Cause.** It judged whether a rescue had ended by its own newest commit. With no majority it could read no newer one, so it believed that the old rescue still ran.

**Fix.** If the head-end holds a newer commit than the controller, every rescue before that commit counts as ended. A wrong guess costs nothing, since a head-end ignores an alarm during a rescue.

**Test.** `test_f22_...` in tests/simulation/test_without_a_majority.py.

**Cost.** None.
