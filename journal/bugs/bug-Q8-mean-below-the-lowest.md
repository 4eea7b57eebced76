# Q8: `explain` showed a mean below its lowest rate

**Found by** earlier outside checks, made by models.

**How it showed.** Where access points ask for little, the mean was below the lowest rate.

**Cause.** The lowest counts all that is asked for as the top rate, and the mean counted what is sent.

**Fix.** The first build of 0.3.0 gives the mean on the same scale, and what is sent under another name.

**Test.** `test_the_mean_rate_is_never_below_the_lowest` in tests/planner/test_true_answers.py, which fails on 0.2.0.

**Cost.** None.
