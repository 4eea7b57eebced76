# L108: any `apply` wiped the leader's memory of a failure

**Found by** a reviewer, a model, by reading. Shown in the simulator only.

**Cause.** Each mesh got a new `Policy`, which kept only the search. So a patch became the plan that later repairs set out from, the dark relays' clocks began again, and a guarantee forgot its highest ask.

**Fix.** The policy and its parts take the new mesh in place. Only jobs for the old mesh are dropped.

**Tests.** Those named L108 in tests/simulation/test_removals.py.
