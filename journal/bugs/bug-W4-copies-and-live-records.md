# W4: the audit blamed a sound run for a backup, a missing file, or still running

**Found by** an independent tester, a model, with `tar`, by deleting one file, and by auditing a run that had not ended.

**Cause.** The marks in `whole/` say what is on the disk that they were written to. A copy made over some seconds has marks that are newer than its tables, and lacks the newest file, which is renamed
every second. Missing transmissions then read as video that nobody had sent. On a live record, files were renamed between their listing and their reading.

**Fix.** Each writer now states beside its mark how many files it has made, and the newest frame of each table and log. A part that holds less is judged only as far as it goes. A file that is missing from the middle is known by its number,
in older records too. In `sent` or `lost` that is a gap, and in the other tables it is exit 2. A missing plan is no longer called a lost commit. A record that may be growing is read from a snapshot, made of hard links where it can be.

**Tests.** `tests/audit/test_missing_files.py`. The tester's three scripts pass.

**Not chosen.** Counting rows or bytes. A table may be rewritten by another tool, and a cap shortens the logs. It would also turn a breach that is planted by deleting rows into mere doubt. Holding every file open was
also dropped, since a capped record can have ten thousand, and its plans are read later.

**What stays.** A copy whose `commits.jsonl` lacks a commit is judged only up to its last one, which in a quiet run may be nothing. Copy `whole/` first to avoid that.

**Cost.** Two more syncs a second for each share, and one small file in `whole/`. Across file systems a snapshot is a full copy.
