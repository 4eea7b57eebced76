# T113: a removed gateway still counted for the head-ends

**Found by** a tester, a model, on real processes. With no controller majority, a head-end's death then left the city dark.

**Cause.** "All the gateways" meant all that ever were, for the standby's quorum and for a lone head-end's vouchers.

**Why it cannot just be left out.** No head-end knows that the gateway is off. One could be active by most controllers and that gateway, and the other by all the rest.

**Fix.** A removed gateway first ceases to count as "one gateway". Once a quorum has heard that, it ceases to be among "all". It comes back by the same steps, and is switched on only when its epoch has aired, or all other gateways are dead.
For a lone head-end, each feed names the removed gateways, which refuse it. So the others' vouchers cover all that those ever took.

**A second cause** showed when the tester's script was run again. A restarted head-end with no commit fitted its feed to the founders' lines, and so sent nothing to an added gateway. It now opens a line for any added gateway that reports.

**A wrong turn.** With the only gateway replaced while both head-ends were down, the next head-end rightly counted the old one no more, and the new one waited for an epoch to air. If only unstarted gateways are left 2 s after a stored change, the desk now stops the old ones and starts the new.
The swarm (`--growth --relays 25`, seed 23) then showed a removed gateway that was the only live one. So it is left out only once a gateway that stays has run that epoch.

**Tests.** tests/simulation/test_removals.py. tests/messages/test_removal_model.py draws 400 histories of 40 claims with cuts, and fails if either step is left out. It restarts no node, so the rule for a head-end with no legacy rests on argument and on those stories.

That test once failed in a rehearsal of CI. It built its first state before it emptied the model's caches, and so got head-ends from test_growth_model.py that knew only one gateway.

**Cost.** A gateway that is put back starts one epoch later, and not at all while the only other is paused or unfed.
