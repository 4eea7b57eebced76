# D13: `--out` renamed a user's folder

**Found by** an independent tester, a model, which pointed `--out` at a working folder that held `epochs/`.

**Cause.** That one name was the whole test for a record.

**Fix.** A record has `commits.jsonl` and one of its folders, or is nothing but those folders, empty. Anything else is refused.

**Tests.** `tests/testbed/test_record_folders.py`, with records of both releases.

**Cost.** None.
