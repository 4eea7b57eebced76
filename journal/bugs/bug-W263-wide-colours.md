# W263: BT.2020 without HDR had pale colours

**Found by** an independent tester, a model, on a file's reader alone.

**Cause.** Primaries were converted only together with HDR.

**Fix.** BT.2020's are converted without it too.

**Test.** `test_w263_…` in tests/sources/test_fitting.py.

**Cost.** Such a source passes through the same filters as HDR does.
