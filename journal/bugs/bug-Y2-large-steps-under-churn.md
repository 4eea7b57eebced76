# Y2: a test of `improve` was exempted from its 80 rows

**Found by** the first build of 0.3.0, which said so in its own note.

**How it showed.** 0.2.0's test held every step under churn to 80 changed rows. The build exempted any step that lifts the lowest rate. With whole layers, 4 of
the test's 20 steps changed 159 to 223 rows.

**Cause.** Each of those steps bought layer 5 for only those who asked at that moment, and the next raises took it away again.

**Fix.** With whole layers, a search or a renewal may change over 80 rows to add a popular layer only if every access point gets it. The test's run now has one
large step, of 253 rows, which gives everybody all five layers. The 15 steps after it change nothing.

**Test.** `test_under_churn_nobody_loses_a_layer_that_they_use_and_steps_stay_small` in tests/planner/test_improve.py. With thinning it has 0.2.0's limit. With
whole layers a larger step must lift the floor, and no layer may be bought twice. An independent reviewer, a model, gave that form as one that is as strict,
since 0.2.0's documents allow a renewal to change most rows. Without the fix the second large step breaks it.

**Wrong guesses and failed attempts.** I first took the four lifts for real gains, and only narrowed the exemption. The reviewer showed that they did not last.
Refusing every search result of over 80 rows did not meet 0.2.0's line either, since the renewal then made the lift. That line could be met only by refusing the
lasting plan too.

**Cost.** With whole layers and asks that never change, a popular layer that fits only the present asks is not added if that takes over 80 rows.
