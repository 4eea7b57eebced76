# T40: deleting the live record blocked every later start

**Found by** an independent tester, a model, who freed a full disk that way. The next start exited 2, "already exists and is not empty".

**Cause.** The run made the folder again, but wrote no `commits.jsonl`, which the fix of D13 takes as the proof of a record.

**Fix.** The run's own files in `whole/` are proof too.

**Test.** `test_what_a_run_wrote_after_its_record_was_deleted_makes_way_too`.

**A first attempt** asked for a mark. None is made again, rightly, since nothing is whole any more. The file beside it is.

**Cost.** None.
