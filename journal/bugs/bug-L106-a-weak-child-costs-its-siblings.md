# L106: a child whose link turns weak cost its siblings a layer

**Found by** the project's fault tests, as a lead. In a simulated street with a tight frame, one child's link was set to 40 or 55%. Its sibling, on a clean link, lost its top layer for about 3 s. At 28% it lost nothing.

**Cause.** A child that passes layers on was owed its repairs whatever its link lost, so they took slots from new video until a plan answered.

**Fix.** Once its link loses over 30%, and more than bursts on a usable link could explain, such a child asks for upper layers only from idle slots. The base layer is owed as before.
The sibling then kept all its layers in six runs of six, at 33 to 60%.

**Test.** `test_l106_*` in tests/simulation/test_known_costs.py.

**Cost.** The district behind the link bears the loss alone until the plan answers. At 40% it had one or two layers of four for a second, and then three. At 55% it had one for 4 s, and then two.

The lead's other two parts, rescues with nothing failing (F51) and a floor that never came back (F53), were not followed up.
