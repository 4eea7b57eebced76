# W28: a backup during which the run ended was believed whole

**Found by** an independent reviewer, a model, who copied the logs before the run's end and `whole/` after it. A sound run read as broken, and a crashed one as kept.

**Cause.** My fix of [W4](bug-W4-copies-and-live-records.md) compared a record with its stated ends only if it was unfinished.

**Fix.** It is always compared. A part that has less than is stated, and is older than the statement, was copied too early, so the record is judged only as far as that goes.

**Test.** `test_a_backup_during_which_the_run_ended_is_not_whole`.

**Not chosen.** Refusing every short log. Whoever plants a breach by deleting a commit would get no verdict. A log that was changed later is judged as it stands, and [is never called kept](bug-W29-cut-logs.md).

**Cost.** The distinction rests on the files' times. [W38](bug-W38-a-copy-without-file-times.md) deals with a copy that has lost them.
