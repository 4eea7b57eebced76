# D25: intact folders were refused after two runs of an earlier release

**Found by** an independent tester, a model, which was asked to break the fix of D21.

**Cause.** A stale checksum was forgiven only under a mark of 0.2.0. But 0.1.0 leaves the mark alone, and a start of 0.3.0 that is cut short has already replaced it.

**Fix.** An earlier release's `etcd/` excuses it too, and the salvage is given a true checksum before an older mark is replaced. Either way its parts must bear each other out.

**Test.** `test_a_stale_checksum_is_forgiven_though_the_mark_is_a_new_one`.

**Cost.** One more write in the first start after an upgrade. A newer folder that 0.1.0 has used, and left in the middle of a founding, is still refused, unchanged.
