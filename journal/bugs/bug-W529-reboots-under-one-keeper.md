# W529: a town that reboots under one keeper needs the rescue, and takes longer than foreseen (open)

**Found by** two fault tests, once [the simulator charged for queued starts](bug-W67-charges-below-the-measured.md). The promises hold. With 120 relays the outage is 1.74 s, where `plan` foresees 1.5.

**Cause.** The forecast assumes that relays start at once, as on roofs of their own. The rescue is probably called by the rule for a rebooted city that is slow to light. No fix has been tried.

**Tests.** The expected failures named W529 in tests/simulation/test_costs.py. The two tests keep their limits, and their old timing through the fixture `own_machines`.
