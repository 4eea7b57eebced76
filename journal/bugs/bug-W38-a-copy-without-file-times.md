# W38: a backup was blamed once it had lost its file times

**Found by** a reviewer, a model, who had written none of the judges, from the cost that [W28](bug-W28-backup-across-the-end.md) admits. With one time on every file, a sound run read as `uncommitted-epoch` or `sent-unheard-video`.

**Cause.** A part that has less than its writer stated was either copied too early or edited, and only its time tells which. `cp -r` and git give all files about the same time, which read as an edit.

**Fix.** A real run's `mesh.json` is older than its marks by the length of the run. If it is not, the times are lost. No promise is then shown, and a seeming breach that the short part's end could clear is not counted ([W52](bug-W52-doubt-that-reached-too-far.md)).

**Test.** `test_such_a_backup_blames_nobody_after_a_copy_that_keeps_no_times`, and beside it one that an edited log is still judged as it stands.

**Cost.** A breach that is planted by cutting the end off a log, in a real run's copy without times, is not shown where it was broken. A simulation's record is still judged by its times alone, since it takes no fixed time to write.
