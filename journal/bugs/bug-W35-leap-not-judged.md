# W35: the audit said nothing when the store had lost commits and the leader leapt over them

**Found by** reading the fix of T6.

**Cause.** After most disks are lost, the leader goes on 1,000 epochs above the air. The record's commits then still rise, so promise 2 read as kept.

**Fix.** Such a leap makes promise 2 *not shown*, with the two epochs. It is not called broken, since the record cannot say how many disks were lost, and the promise covers only a minority.

**Test.** `test_a_leap_in_the_epochs_tells_of_commits_that_the_store_had_lost`.

**Cost.** `audit` exits 3 for a run that went through that recovery.
