# D33: `--out` moved a folder that held only the user's scenario

**Found by** an independent tester, a model, whose scenario was called `events.jsonl`.

**Cause.** The fix of T44 took any one log's name as the sign of a record.

**Fix.** The three logs whose names would suit a scenario are a sign only when empty, as a full disk leaves them.

**Test.** The one that names D33 in `tests/testbed/test_record_folders.py`.

**Cost.** A folder from which everything but such a log has been deleted is refused.
