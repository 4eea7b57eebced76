# J5: "no uplink" made a gateway

**Found by** an independent tester, a model (`tools/import-guesses.py`).

**How it showed.** `no uplink` under `notes` or `role` made a gateway, and so did the initials GW under `installer`.

**Cause.** The word was sought, and not its negation.

**Fix.** A role that is denied or only wanted makes no gateway, and a column about people holds no roles.

**Test.** The J5 tests in tests/maps/test_words.py.

**Cost.** None.
