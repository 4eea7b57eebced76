# W76: a cable that was really cut was said to have cost nothing

**Found by** an independent tester, a model, on real processes in network namespaces. Four access points were dark for 11 s, and the cut's line said "nobody went dark".

**Cause.** Blame knew of cables only once every gateway had lost its own. An ordered cut was still blamed, as the gravest recent failure, but a real one is recorded 2 to 4 s after the darkness begins.

**Fix.** Blame keeps the failure that took each gateway's last cable, so a cut takes over its district's darkness like any failure that takes a last path. The audit's list of costs uses the same code. No verdict does.

**Test.** `test_w76_…` in tests/web/test_operator_costs.py, which failed without the fix. The tester's script now charges the cut with 8.3 s.

**Cost.** The seconds before the cut is known, 2.7 in that run, still go to "Video lost with no new failure".
