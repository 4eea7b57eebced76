# W27: a record that was backed up twice into one folder was called broken

**Found by** an independent reviewer, a model, with `cp -au` during a run and after it. The audit found 15,102 collisions.

**Cause.** The newest file of a table is renamed as it grows, and so is each mark. The backup held them under both names, and the audit read both.

**Fix.** Of files with one writer and number, and of marks with one start, only the latest counts. My first version also dropped files that share a number and no frame, which a second reviewer caught.

**Test.** `test_a_backup_that_is_made_twice_into_one_folder_is_the_later_record`.

**Cost.** None.
