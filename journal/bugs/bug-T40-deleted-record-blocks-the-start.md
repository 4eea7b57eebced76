# T40: deleting the live record blocked every later start

**Found by** an independent tester, a model, who freed a full disk that way. The next start exited 2, "already exists and is not empty".

**Cause.** The run made the folder again, but wrote no `commits.jsonl`, which the fix of D13 takes as the proof of a record.

**Fix.** A table's file with a writer's name is proof too.

**Test.** `test_what_a_run_wrote_after_its_record_was_deleted_makes_way_too`.

**Two first attempts** asked for a mark, and then for any file in `whole/`. No mark is made again, rightly, since nothing is whole any more, and the folder only sometimes.

**Cost.** None.
