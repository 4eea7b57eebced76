# F45 (open): a forwarded district on a thin line never settles

**Found by** an independent tester, a model, who tried the fix of F40 on real processes. It came from that fix. With the active head-end's cable cut and the gateway's line at 3 Mbps, the layers fell every 3 to 6 s, with freezes of 0.5 s, in 5 runs of 6.

**Likely cause.** The active one now hears that gateway, so both head-ends steer its line. The active one's cap empties the queue before the standby takes it for standing, and neither remembers the step that failed.

**Fix.** None was tried. The standby could remember a step that a cap took back. F40's fix stays, since F40 needs only the cut, and also hid that gateway's reports.

**Test.** An expected failure in tests/head_end/test_slow_lines.py, for the likely cause.
