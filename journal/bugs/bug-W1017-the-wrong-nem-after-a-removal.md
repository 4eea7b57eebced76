# W1017, `export`'s half: the wrong NEM after a removal

**Seen.** An epoch from after a removal was exported with the record's `mesh.json`. Its NEM ids were said to follow that file, but each relay after the removed one had the id before its own.

**Cause.** An epoch is loaded with the mesh then in force, which lacks the removed relay, and NEMs were numbered by that.

**Fix.** A NEM id is the relay's position in the file that was named, and the command says which file. If that file is from before some relay was added, it is the record's `mesh.json`.

**Test.** `test_w1017_nem_ids_follow_the_file_that_was_named`.
