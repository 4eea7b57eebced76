# W84: `explain` foretold darkness that a run did not have

**Found by** a tester, a model. For old-town's plan, `explain` said that losing r30 darkens 9 others. Killing it darkened none.

**Shown** at once, and it had two causes.

1. A run makes its own first plan. In that one nobody depended on r30 for the base layer.
2. With `simulate --plan` the 9 did stop hearing, and still none was dark. The repair was on the air in 0.4 s, within the delay, and the missing packets were resent. `explain` used the audit's word for something else. In 8 kills in old-town and harbor-district where it foretold 3 to 435 dark, none was.

**The rest of the table**, against 16 simulated kills of the very epoch that was explained, in old-town, harbor-district and quiet-district:

| Prediction | Matched |
|---|---|
| Cut off, against the audit's dark at other relays | 16 |
| The lowest rate of the first repair | 14. In the other two the run had 0.8 Mbps less at first, and both had cut somebody off. |
| Rows changed by the first repair | 10. The audit's figure of that name also counts later plans, and was up to five times as high. |

**Fix.** "Dark" is now "Unfed", and says that viewers play on. Only the cut off are said to go dark. The rows are no longer foretold, since they depend on which reports have arrived. The rate stays, named as that of the first repair. The page says that a run has its own plans.

**Not taken.** Playing each kill in the simulator would be exact. It took 2.5 s a kill for 60 relays and 6 s for 200, to print the number that "cut off" already gives.

**Test.** `test_a_run_darkens_and_starves_just_those_that_were_foretold` in tests/planner/test_what_if.py kills a relay in a simulation. It compares the prediction with what was sent, with the audit and with the first commit.
