# D2402: an `apply` that took itself back lost guarantees

**Found by** a tester, a model. The file removed a roof whose access point had an ordered guarantee. The way round brought no video, so the roof was put back, without the guarantee.

**Cause.** The [take-back](../safe-to-switch-off.md) is a second `apply`. By then the first was in force, and had ended the guarantees of what it removed.

**Fix.** The page notes the guarantees that the `apply` found. When it [takes the file back](bug-F2404-waiting-drain-is-never-taken-back.md), it orders again each that the file had ended or replaced, unless somebody has ordered another rate since. On real roofs that is one request, so nothing can come between the two.

**A first fix** had the command give them one by one, so a command that was killed in between left them ended.

**Cost.** None on real roofs. Under the emulator, whose page is part of the run, it is one more order for each.

**Tests.** `test_d2402_...` in tests/web/test_detours.py and tests/web/test_take_backs.py.
