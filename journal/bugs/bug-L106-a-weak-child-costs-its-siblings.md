# L106: a child whose link turns weak costs its siblings a layer

**Open.** It was a lead from the project's fault tests. In a simulated street with a tight frame, one child's link was set to 40 or 55%. Its sibling, on a clean link, lost its top layer for about 3 s. At 28% it lost nothing.

**Cause.** In the run at 40% the parent shed nothing, and the plan kept all its layers. From the code: a child that passes layers on is owed its repairs whatever its link loses, so they take slots from new video until a plan answers.

**Not tried.** Such a child could get upper layers only from idle slots, as a listener does. A squall on a trunk would then cost a whole district all its upper layers, and not just the top one, so that needs measuring first.

The lead's other two parts, rescues with nothing failing (F51) and a floor that never came back (F53), were not followed up.

**Test.** `test_l106_*` in tests/simulation/test_known_costs.py, expected to fail.
