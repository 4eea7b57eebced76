# W29: a cut or missing log read as kept

**Found by** an independent reviewer, a model, who cut `pacing.jsonl` before a standstill, and removed an `events.jsonl` that held a crash.

**Cause.** Nothing checked that these logs cover the run.

**Fix.** Promise 4 is not shown unless the pace reaches to within 1 s of both ends of the count. No promise is shown if `events.jsonl` or `commits.jsonl` lacks its stated end.

**Test.** `test_a_pace_that_stops_before_the_run_did_shows_nothing` and `test_a_log_that_has_been_cut_or_removed_shows_nothing`.

**What stays.** Records of earlier releases state no ends, so their events cannot be missed.

**Cost.** None.
