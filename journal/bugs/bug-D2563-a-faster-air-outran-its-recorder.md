# D2563: on a full machine the faster air outran its recorder

**Found by** the timed comparison, with 4,000 relays on 16 cores. Two of three runs of 054c19dc showed none of the promises, where 0.5.0 had shown 1 to 3. A later run lacked the transmissions of frames 4,132 to 5,292.

**Cause.** One thread encoded and synced every file in turn. The city fills about a dozen a second, and the files' dates show about 0.1 s for each. At 0.7 of real time that had sufficed. Nearer to real time the thread fell behind, until the rows that waited were dropped.

**What failed.** Giving the recorder nice -7 was not enough: the run with the gap had it.

**Fix.** Up to four waiting files are encoded side by side, and their folder is synced once. They still appear in order, with the same bytes.

**What it gave.** The next run of the same night on the same cores had a whole record, at a factor of 0.86 against 0.83.

**Test.** `test_d2563_...` in tests/record/test_saving.py. It needs four files to be encoded at once.
