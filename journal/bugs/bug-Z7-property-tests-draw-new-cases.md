# Z7: property tests drew other cases in every run

**Found by** a developer, a model. A planner's property test failed beside other tests, and passed alone.

**Cause.** Eight of the fifteen were not derandomized. The other seven were, but Hypothesis mixes in the constants of whichever of the project's modules have been imported, which depends on what a worker has run before.

**How often.** With new cases, 4 of 30 runs of the fifteen failed. Three were Q12. In the fourth, a search changed a plan without raising its score.

**Fix.** tests/conftest.py derandomizes all of them, and gives Hypothesis no local constants. No property, and no number of cases, was changed.

**Test.** tests/test_same_cases.py, which fails without the second part.

**Cost.** CI no longer meets new cases by chance; `--hypothesis-profile default` does. The constants are turned off through a private name of Hypothesis, whose version is locked.
