# W46: an earlier record's audit that failed for want of room counted as done

**Found by** an independent tester, a model, with a nearly full TMPDIR. The breach in that record was never told.

**Cause.** Every exit but a kill was taken for one that would end alike. Exit 2 also stands for no room and no memory.

**Fix.** A record is marked `audited` only after a verdict, or if the audit says that it cannot be judged. Any other is tried again after 150 s, then after twice as long each time, and by the next run.

**Test.** tests/testbed/test_backlog.py.

**Cost.** A record with a damaged file is tried by every run until the cap takes it. A killed run's record is still copied if it is audited within 2 minutes, from another file system than TMPDIR.
