# W13: `simulate --plan` replaced the plan, unsaid

**Found by** an independent tester, a model.

**Cause.** The plan is only the first epoch. The leader improves on it within 0.3 s, as it would in a real run, and nothing said that the figures were then another plan's.
With `--whole-layers`, a plan that thins a layer was run all the same.

**Fix.** The command says when the plan was replaced, and its help and the manual say that it will be. It refuses a thinned plan with `--whole-layers`. Holding the plan still would be a new feature, and would make the simulation differ from a run.

**Tests.** The two `test_w13_...` in tests/simulation/test_commands.py.

**Cost.** None.
