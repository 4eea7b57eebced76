# Y2: a test of `improve` was exempted from its 80 rows

**Found by** the first build of 0.3.0, which said so in its own note.

**How it showed.** 0.2.0's test held every step under churn to 80 changed rows. The build exempted any step that lifts the lowest rate.

**Cause.** The build's search finds plans that 0.2.0's did not. With whole layers, 4 of the test's 20 steps change 159 to 223 rows, and each lifts the lowest
rate from 3.6 to 6 Mbps. With thinning, which is the default, no step passes 80.

**Fix.** Only in part. The default is held to the old limit again. With whole layers, the exemption is now only for a step that gives everybody who asks one
more whole layer. That is still kinder than 0.2.0's test, and needs an independent review.

**Test.** `test_under_churn_nobody_loses_a_layer_that_they_use_and_only_the_search_takes_many_rows` in tests/planner/test_improve.py.

**Wrong guesses and failed attempts.** Refusing search results of over 80 rows did not meet the limit: the renewal then made the same lift, with 227 and 242
rows. Refusing those too would meet it by leaving the worst-served at 3.6 Mbps where 6 is known to fit, which breaks the brief. Taking the lift in parts would
need steps that gain nothing, and `improve` settles only because it takes none.

**Cost.** None.
