# 1261: a job failed because its plan for the ports broke a rule

**Seen.** In 8 of 120 runs of `swarm --backhaul` with growth or maintenance. A drained relay with only backhaul was given slots, or a port sent more than its throttle or its relay gave it.

**Cause.** A real plan is redrawn for the ports with every port sending all that its relay receives. Until a running cluster used that, nothing checked the redrawn plan.

**Fix.** The redrawing gives a drained relay nothing, and trims each port to what reaches it. Only the plan that comes back is held to the rules, since only that is committed.

**Test.** Seeds 117 and 217 of `test_the_swarm_keeps_the_promises`.
