# W70: "Restore all" recorded the mend of a cable that was still cut

**Found by** an independent tester, a model, on real processes in network namespaces. The dark then counted as an outage, and a sound run failed its audit.

**Cause.** `mend` took any cable that was cut on record, whether an action or the network had cut it.

**Fix.** The conductor knows which cables have really lost their connection, and `mend` leaves those out of what it does, records and answers. They are mended when they connect. That includes a cable that an action had cut before it was really cut.

**Tests.** `test_w70_no_action_mends_a_real_cut` in tests/testbed/test_real_cuts.py, which failed without the fix.

**Cost.** The page still offers "Restore all" during such a cut, and it then mends nothing.
