# F1661: an `apply` wiped every relay's arrears

**Found by** reading the code. After each `apply`, a relay that had gone without a layer began to wait afresh, and the slots of a district behind a weak link went to a wider ladder.

**Cause.** Two objects decided who waits, `Arrears` and `WeakDistrict`, and both were made anew for each mesh.

**Fix.** There is one account for each relay, and a larger mesh only opens more. A district's claim to its slots is read from the same accounts, so `WeakDistrict` is gone.

**Test.** `test_f1661_*` in tests/controller.
