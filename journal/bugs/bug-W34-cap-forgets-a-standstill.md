# W34: a capped run forgot that its air had stood still

**Found by** an independent tester, a model, who stopped the air for 5 s and let the cap cut that part. `run` exited 0.

**Cause.** The conductor remembered collisions and crashes for its exit code, but not standstills.

**Fix.** It remembers those too, and `run` exits 1.

**Test.** `test_the_conductor_remembers_a_standstill_that_the_cap_may_forget`.

**What stays.** A later `audit` judges only what the cap has left, and says so.

**Cost.** None.
