# T464: a keeper's successor forgot a roof that was added before a join

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A roof was added, the air's command restarted, and another was added. A keeper that was then replaced under a deputy never started the first.

**Cause.** The keeper saved only the last list of site configurations, and a new conductor's lacks those of the one before.

**Fix.** It merges them.

**Tests.** `test_t464_` in `tests/machines/test_keepers.py`.
