# W53: under a cap, bursts on a spare link hid a real outage

**Found by** an independent tester, a model, who checked W45's change to the audit on a real run. Twelve outages became *not shown*, and `run` exited 0.

**Cause.** Where the losses had gone, long bursts on any link put every relay's outage in doubt.

**Fix.** They do so only for a relay that would have had no path with every such link blocked or, with no majority, no plan that reached it.

**Test.** `test_w53_…` in tests/audit/test_forgotten.py. **Cost.** One search of the mesh for each such stretch, only in a record that has a long outage.
