# T54 (open): the air cannot be restarted while its record's disk is frozen

**Found by** an independent tester, a model, who froze the disk under a run, ended the air's command, and started it again. Each start was refused until the thaw.

**Cause.** The old command waits to save its rows. Even killed, it has a thread in the disk, so it keeps its lock on the folder, and its ports.

**Fix.** None was tried. Giving up the lock early would let the next run move the folder under writers that use its path. The main share would have to be written by a process of its own, as the air's is,
which holds the lock and nothing else, and the next run would have to wait for that lock as it now waits for a frozen disk.

**Test.** `test_a_run_can_start_while_the_last_waits_to_close_its_record`, an expected failure.

**Cost.** None so far.
