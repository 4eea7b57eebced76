# F2202: one roof with radio and backhaul whose clock is a second ahead restarts the network every 3 s

**Found by** a model as tester, on real processes. Nobody needed that roof, and its log did not name its clock.

**Cause.** It took air that was over 0.4 s behind for a recording, by a rule that rests on a head-end's checking a gateway's clock. So it went on the air, and overtook everybody.

**Fix.** Such a roof waits out air of any other time. If it hears none, it goes first only once a stamp has covered its own frame. It logs that it is waiting.

A clock that is wrong by less than a lease, at a roof that hears no air, still cannot be told from a right one. The manual asks for GPS or PTP there.

**Test.** `test_f2202` in `tests/standalone/test_precedence.py`. In the script nobody else restarts, or waits for over 0.1 s.
