# W1011, `plan`'s half: a mean below the lowest rate

**Seen.** `plan --json` gave `floor_mbps` 6 beside `mean_mbps` 4.88, and so did `explain --json`. The text forms were right.

**Cause.** The lowest rate counts an access point that gets all that it asks as having the top rate. The mean beside it was of what is really sent.

**Fix.** Both commands print their figures through `score_figures`, in which `mean_mbps` is on the lowest rate's scale and the other is `mean_sent_mbps`.
Rounding can no longer put the mean below the lowest rate either. `api.score` is as it was.

**Test.** `test_w1011_no_mean_is_printed_below_the_lowest_rate`.
