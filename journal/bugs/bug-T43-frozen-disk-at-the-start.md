# T43: a record's disk that was frozen at the start held up the start

**Found by** an independent tester, a model, who froze the file system first. There was no video for 34 s, until 1.4 s after the thaw.

**Cause.** Moving the last record aside and making the new folder happened before the air started. The fix of T8 covered only the writing after that.

**Fix.** Both happen in threads, which are given 3 s and 1 s to refuse (`testbed/record_place.py`). After that the run starts without knowing that the folder is its own. So every save begins by claiming it,
and the recorder learns the outcome through shared memory. Until then rows wait, as on a full disk. If the folder proves to be another's, nothing is written and the run exits 2.

**Tests.** Those that name T43 in `tests/testbed/test_record_disks.py`.

**Cost.** None. It led to [W50](bug-W50-frozen-start-skips-the-audit.md), and leaves [T54](bug-T54-restart-on-a-frozen-disk.md).
