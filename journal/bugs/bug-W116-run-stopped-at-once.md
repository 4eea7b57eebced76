# W116: a run that was stopped at once had no date, and "0 Mbps"

**Found by** an independent tester, a model.

**Cause and fix.** Its one counted frame lay between two samples of the wall clock, and between two pictures. The date now comes from the next sample, and means of video are null for under a second.

**Test.** `test_w116_a_run_that_is_stopped_at_once_...`. **Cost.** None.
