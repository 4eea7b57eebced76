# W37: a plan that the cap had removed cleared whatever rested on it

**Found by** a reviewer, a model, who had written none of the judges, by planting both cases.

**Cause.** The cap keeps the plans from the lowest epoch in the oldest file of `sent`. A relay that was silent during that file can send an older one later, and its slots were then not checked at all.
And an outage without a majority was excused as needing a new plan if the running plan was not there to ask.

**Fix.** Promise 1, or 4, is then not shown, with the reason.

**Test.** `TestAPlanThatACapRemoved` in tests/audit/test_missing_files.py.

**Cost.** A capped run whose early outage was rightly excused exits 3 once that plan has gone.
