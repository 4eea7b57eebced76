# W44: a mirror that was brought up to date across a restart was called broken

**Found by** an independent tester, a model, with `cp -au` after each of two sound runs: 46,598 breaches.

**Cause.** Each run reuses the folder's name, and its files have other names, so the mirror held both runs. Nothing in a record named its run.

**Fix.** A real run leaves an empty `whole/run-ID`. A folder with two cannot be judged, and the message says why.

**Not chosen.** Judging the later run. Tables, marks, a cap's marks and the optional logs can each be left over, and most cannot be told by name or by content.

**Test.** `test_a_mirror_that_holds_two_runs_is_not_judged`.

**Cost.** One empty file. A mixture with a record of an earlier release, or of `simulate`, is still not known for one.
