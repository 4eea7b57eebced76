# Q1: `plan` left districts with no video on lossy meshes

**Found by** an independent tester, a model (`planning/plan-drops-branch-behind-weak-link.py`).

**How it showed.** `plan` exited 0 with 0 Mbps. In one generated ring of 300 relays, 422 of 795 access points had no base layer.

**Cause.** The search and its last step disagreed on which links exist. The search kept any link that was no worse than its district's way in. The step that
sizes slots for loss dropped links over 12% that had a way round, cut every sender that then heard nothing, and added none. Nothing checked the result.

**Fix.** planner/local/network.py now says which links are poor and which are dear, for both. Every poor link is dear, so a search's links are a subset of a
repair's. A draft keeps the poor links that its tree is on, unless it is a repair, and a repair takes them again before it leaves anybody dark. `find_plan`
checks the rules and the base layer of every plan, and raises if either fails.

**Test.** The Q1 tests in tests/planner/test_lossy_cities.py. The street and both of the tester's cities fail without the fix.

**Wrong guesses and failed attempts.** With the links mended, the tester's street got 5.6 Mbps and not 6. The first build of 0.3.0 gives slots for 15% more loss
than is believed, which took 121 slots of 119, where the loss itself takes 114. That margin is for noisy estimates, so a first plan now does without it where it
would cost rate. A test also found that the last try for the base layer, over every usable link, was skipped if the other links lost nothing, and began with its
budget spent. Each try now has its own budget.

**Cost.** A plan without the margin is thinned once the controller believes a little more loss than the file gave: simulated for 30 s, the street fell to 5.6 Mbps. A mesh with hardly room for the base
layer can take up to four budgets.
