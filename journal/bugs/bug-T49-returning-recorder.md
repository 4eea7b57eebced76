# T49: a recorder that had been away for a second stopped the air for good

**Found by** an independent tester, a model, who killed it four times, so that the last restart waited.

**Cause.** The hub measured the new recorder's lag from the old one's last report, and waited. The recorder reports only after playing, and so waited too.

**Fix.** The lag counts from the frame of its snapshot.

**Test.** The one that names T49 in `tests/testbed/test_rejoining.py`.

**Cost.** None.
