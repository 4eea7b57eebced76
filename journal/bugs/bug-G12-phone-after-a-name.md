# G12: a phone number straight after a name stayed as an id

**Found by** an independent tester, a model, on real processes. `anna2125550123` is one.

**Cause.** Bare digits counted only with no letter before them, to spare serial numbers.

**Fix.** They also count after three letters that are not all hexadecimal.

**Test.** `test_g12_…` in tests/maps/test_weak_evidence.py, which failed without the fix.

**Cost.** J10 now also takes such serial numbers, if most could be dialled, and says so. A number after two letters, or after a name like `Abe`, stays.
