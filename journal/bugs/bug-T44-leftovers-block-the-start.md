# T44, T46: what an earlier run had left blocked every later start

**Found by** an independent tester, a model, who started on a full ext4 disk, which has room for empty files but not for folders (T44), and who emptied a mount point down to `later.1` (T46).

**Cause.** A record was known by a few signs, and each fault that left it without them made it a stranger's folder. T28 and T40 had each added a sign.

**Fix.** `testbed/folders.py` now knows every name that a run writes. A folder that holds nothing else is a record, whichever of them are left. A folder with a `later.N` takes one more.
A record's folders are made as soon as there is room, before any of its files.

**A first attempt** took a lone `report.json` for a record, which an older test caught. `mesh.json`, `run.json` and `report.json` are likely names for the user's files, so they alone are no sign.

**Tests.** Those that name T44 and T46 in `tests/testbed/test_record_disks.py` and `tests/testbed/test_record_folders.py`. One tries every pair of a record's entries.

**Cost.** None. It led to [D33](bug-D33-scenario-taken-for-a-record.md).
