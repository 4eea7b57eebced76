# W74: Ctrl-C just after a breach made the audit say "kept"

**Found by** an independent tester, a model. The page said that an outage of 3.4 s had broken promise 4. After SIGINT the report had 2.3 s, and the exit code was 0.

**Cause.** A relay may report a break a second late, so the last 1.2 s of a run are not counted. A scenario plays them after its end, but an interrupt took them off what had already happened.

**Fix.** If a reachable relay has been dark for 3 s at any time in those 1.2 s, the air first runs on for that long, and the count ends at the interrupt. Air that crawls gets 3 s of wall time for it.

**A first form** passed over relays that had never had video, to spare a launch. A second tester showed the bug again with a machine that joined late. Those now count as dark since the count began.

**Ruled out.** Running on at every stop would count the ends of other machines that are stopped at the same moment. The page's own figure is not sure of an outage that goes on until it is 4 s old ([W65](bug-W65-sigterm-after-an-outage.md)).

**Tests.** `test_w74_*`. **Cost.** Such a stop takes 1.2 s more.
