# W48: an only source that kept dropping fired no alert

**Found by** an independent tester, a model, on real processes. Half of the pictures were the slate.

**Cause.** One rule wants 15 s unbroken, and W32's counts only where there is a backup.

**Fix.** `LanterncastSourceUnsteady` fires at the second drop and return within two minutes.

**Test.** `test_w48_…` in tests/web/test_operator_alerts.py.

**Cost.** Two restarts of the head-end in two minutes can fire it too.
