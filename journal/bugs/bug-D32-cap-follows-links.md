# D32: the cap deleted an archived record through a link

**Found by** an independent tester, a model, who moved `record.1` to an archive and left a link to it.

**Cause.** The fix of D27 replaced `shutil.rmtree`, which refuses links, with a walk that followed them.

**Fix.** A link is never a run's own, whether it stands for the record, one of its folders or a file. It is neither counted nor followed.

**Test.** The one that names D32 in `tests/testbed/test_earlier_records.py`.

**Cost.** None.
