# W780: an `apply` waits if the store stops just after it was taken (open)

**Found by** a model, while it fixed W644.

**Cause.** The head-end and a controller may die between the order and its commit. And a full disk is noticed only by a write, which may be that of the `apply` itself.

**Weighed.** By then the commit may be in etcd's log, and would come into force when the store goes on. So a refusal could be false, and the answer says that the order waits. The audit calls that time *not judged*.
Taking the order back by a second one was not tried. The first mesh could still run for a moment, and the guarantees of the access points that it removed would have to be restored.

**Test.** The expected failure `test_w780_...` in tests/simulation/test_judges_excuses.py.

**A later attempt** is in journal/paths/w724-refuse-an-apply-that-waits.patch. The finders' scripts passed with it, but its rewritten test of real processes did not finish beside load, so it is not applied.
