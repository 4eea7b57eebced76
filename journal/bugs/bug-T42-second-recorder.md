# T42: the air's command, run a second time, ended the recording

**Found by** an independent tester, a model, who ran it by hand beside its unit. The copy exited 2, but `sent` stopped, and a relay machine that restarted later stayed dark.

**Cause.** Since the fix of T24 the hub takes any new recorder for the successor of the last. The copy's recorder dialled before its launcher had found the ports busy.

**Fix.** A recorder dials with its run's id, as the nodes do, and the hub refuses any other.

**Test.** `test_the_recorder_of_another_run_takes_nobodys_place`.

**Cost.** None.
