# T482: a rebooted gateway waited for air that could not come

**Found by** a tester, which is a model, in the fix of L104. With a dead roof between two gateways, a rebooted one took 5.6 s at 7 hops and 6.9 s at 9, where it had taken 1.4 s.

**Cause.** It could not tell air that was on its way from air that had stopped, so it waited eight cycles a hop.

**Fix.** The head-end passes the reports of gateways that are on the air to those that are not. A relay that has just joined shows in them, since it has a neighbour that it has not judged.
Once none has joined for eight cycles, and one more for each hop that the news might cross, the air has stopped and the gateway begins. If reports are missing, or relays keep turning dark, the full wait stands.

**Test.** `test_t482_` in `tests/standalone/test_precedence.py` has the rule, and in `tests/standalone/test_rooftop.py` real relays' reports.

**Cost.** Roofs between the gateways that boot later than that count as dead, so the two clocks are not compared. That was already so for roofs later than the full wait.

**Not taken.** Telling the gateway only how long its rival has been on the air. It cannot tell a dead roof from one that is booting with it, so it would still wait for a whole crossing.
