# D30: a run that began on a full disk, and was killed, could not be judged

**Found by** an independent tester, a model, who freed the disk after the start and killed the run 15 s later.

**Cause.** The folders could not be made at the start, and each table makes its own with its first file. Without loss `lost/` has none until an orderly end, and the audit refused a record without the folder.

**Fix.** In an unfinished record, a table needs no folder if the writers' own statements give it no row. Mending the reader also opens the records that exist, and copies that dropped an empty folder.

**Test.** `test_a_killed_run_needs_no_folder_for_a_table_without_rows`, which also holds that a table with rows is still missed.

**Cost.** None.
