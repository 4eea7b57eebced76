# W103, number 14: the audit called two allowed waits breaches

**Found by** the model that listed the promises of 7de563e.

**How it showed.** With two head-ends, promise 4 has two exceptions: a standby may wait while the majority, the active head-end and a gateway are all lost, and the 3 s begin again if a successor is lost just as it takes over. `audit` exited 1 for both.

**Cause.** Neither judge had been taught them, and until F107's fix no record said which head-end was active.

**Fix.** audit/head_end_waits.py has both, as narrowly as they are promised. A lost standby excuses nothing, and nor does a gateway that an `apply` removed. The 3 s begin again once, since only an outage that began with the first loss is covered.
The outside checker has the same rules. One model wrote both, so they are not independent here.

**Test.** tests/simulation/test_judges_of_takeovers.py. Two cases are excused. Six are still breaches: each lacks one condition, or lasts 3 s more.

**Cost.** None.
