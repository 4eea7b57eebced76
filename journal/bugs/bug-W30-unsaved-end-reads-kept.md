# W30: a run whose disk stayed full to the end read as kept

**Found by** an independent reviewer, a model, who crashed a relay after the disk had filled. The run stopped in frame 1912, and was judged up to 387.

**Cause.** Such a record looked like that of a killed run, which has lost only its last seconds.

**Fix.** While saving fails, the mark's name ends in `-unsaved`. Renaming needs no room. The audit then shows no promise, and says from which frame.

**Test.** `test_what_a_full_disk_never_took_is_not_shown_until_it_does`.

**Cost.** `audit` exits 3 for such a record, where it exited 0.
