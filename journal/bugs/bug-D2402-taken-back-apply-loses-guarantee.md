# D2402: an `apply` that took itself back lost guarantees

**Found by** a tester, a model. The file removed a roof whose access point had an ordered guarantee. The way round brought no video, so the roof was put back, without the guarantee.

**Cause.** The [take-back](../safe-to-switch-off.md) is a second `apply`. By then the first was in force, and had ended the guarantees of what it removed.

**Fix.** The command notes the guarantees before it begins. After a take-back it orders again each that its file had ended or replaced, unless somebody has ordered another rate since.

**Cost.** One more order for each. A command that is killed between the two steps still leaves them ended.

**Test.** `test_d2402_...` in tests/web/test_detours.py.
