# W23: Restore all left a head-end isolated if it was also paused

**Found by** an independent tester, a model.

**Cause.** The page chose its remedies by one word for each head-end, and "paused" hid "isolated".

**Fix.** The page's state lists the isolated head-ends apart, as it does the controllers.

**Test.** `test_w23_one_click_restores_a_head_end_that_is_both_isolated_and_paused`. **Cost.** None.
