# W6: with the air stopped, the figures read as normal

**Found by** an independent tester, a model, which stopped the hub for 20 s. `/metrics` had a factor of 1.00, nobody dark, and the full rate.

**Cause.** Every figure rests on reports in air time, and when that stands still the last ones stand too. Only the label looked at the wall clock.

**Fix.** After 2 s without a frame the monitor itself takes nobody to have video, so the page, `/status` and `/metrics` agree: all dark for the reason `air stopped`, and a factor and rate of 0.
A standstill of over 3 s shows as a broken promise, as it does in the audit. Totals stay in air time, so that they still match the audit's.

**Test.** `test_w6_while_the_air_stands_still_every_figure_says_that_nobody_has_video`. **Cost.** One more `reason` in `/status` and `/metrics`.
