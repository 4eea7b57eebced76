# T43 (open): a record's disk that is frozen at the start holds up the start

**Found by** an independent tester, a model, who froze the file system first. There was no video for 34 s, until 1.4 s after the thaw.

**Cause.** Moving the last record aside and making the new folder happen before the air starts. The fix of T8 covers only the writing after that.

**Fix.** None was tried. The folder is also the lock that keeps two runs from one record, so the run would have to start without knowing that it has it.

**Test.** `test_a_record_is_begun_without_waiting_for_its_disk`, an expected failure.

**Cost.** None so far.
