# W2600: the reboot of a roof that feeds others took a drain back

**Found by** a tester, a model, on real roofs over IP. In a chain behind a drained roof, one that was not the last rebooted just after the drain was stored. `drain` said that a sound way round brought no video to the leaf.

**Cause.** The first fix of [W2405](bug-W2405-restart-behind-takes-a-drain-back.md) excused only the roof that had gone, and neither those that it fed nor those next to the drained roof.

**Fix.** It is the one that that entry now describes: nobody is counted whose old path has failed too. The script passes, also with `--first`.

**Test.** `test_w2600_...` in tests/web/test_detours.py.
