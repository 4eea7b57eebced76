# D27: the cap on earlier records counted and deleted the user's files

**Found by** an independent tester, a model, who saved a film and notes in a record. They went two starts later, and so did a record that had been moved into a numbered one.

**Cause.** The cap sized and removed the whole folder. D15 had mended only the live record's cap.

**Fix.** It counts and deletes only the names that a run writes, and leaves a folder that holds anything else. Discarding the record of a failed start does the same.

**Test.** The one that names D27 in `tests/testbed/test_earlier_records.py`, on records of both releases.

**Cost.** A folder with a note or a `report.html` in it stays for good.
