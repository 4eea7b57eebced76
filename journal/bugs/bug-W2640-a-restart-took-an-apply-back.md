# W2640: the restart of a roof took an `apply` back

**Found by** a tester, a model, on real roofs over IP. The file had removed that roof's feeder, and a sound way round was blamed.

**Cause.** A removed link was never taken as evidence, since the emulator cuts it. Real roofs go on reporting on it.

**Fix.** It is the rule of [W2405](bug-W2405-restart-behind-takes-a-drain-back.md), which now looks at the whole of both trees. The script passes.

**Test.** `test_w2640_...` in tests/web/test_detours.py.
