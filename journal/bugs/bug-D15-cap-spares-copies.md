# D15: the size cap deleted from a copy inside the record

**Found by** an independent tester, a model, from reading the code.

**Cause.** It searched the whole folder for anything under a `sent` or `lost`, counted every file's size, and shortened every `.jsonl`.

**Fix.** It counts, deletes and shortens only the record's own files.

**Tests.** `tests/model/test_saving.py`.

**Cost.** None.
