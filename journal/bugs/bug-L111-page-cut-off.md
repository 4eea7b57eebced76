# L111: the server cut off its own page on a slow link

**Found by** an independent tester, a model, on real processes. It was shown once, after 883 s. On the modelled links of the tests it shows in three cases of six.

**Cause.** Each test of the link sent over a hundred requests for padding, and one came every 11 s. That is more than the 100 bytes a second that a peer may send.

**Fix.** The page keeps its own count of that allowance, and never overdraws it. When a quarter is spent, a test ends after 0.6 s if the link is no faster than it was.

**Tried or weighed.** Fewer and larger requests kept within the allowance, but then a link that had recovered was measured too low.

**Test.** `test_l111_…` in tests/viewers/test_thin_link.py, for 25 minutes on a virtual clock.

**Cost.** After some minutes on a slow link, a gain of under 5% goes unnoticed.
