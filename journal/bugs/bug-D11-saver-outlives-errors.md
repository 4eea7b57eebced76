# D11: an error ended the saving thread unseen

**Found by** an independent tester, a model, which put `all.parquet` in a running record's `sent/`. The record was never saved again.

**Cause.** The cap read a frame number out of every name, and the saver bore only OSError.

**Fix.** The saver logs any error and tries again. The cap looks only at files that have a writer's names.

**Tests.** `tests/model/test_saving.py`.

**Cost.** None.

A related lead, that a plan waiting for a full disk is cut to its first line, proved wrong: a plan is one line.
