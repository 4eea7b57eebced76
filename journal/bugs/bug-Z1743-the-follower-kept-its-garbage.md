# Z1743: the audit that follows a show kept what it had finished with

**Found by** a model, in the samples of an hour on real processes. From the 16th minute to the 40th, `lc audit` went from 650 MB and 13 descriptors to 1,140 MB and 25.

**Cause.** Each round of reading replaces the last one's objects. Those cache their own methods, so they are in cycles, and hold tables and temporary files. The follower raises the collector's threshold for speed. What outlived two collections then waited for a full one, which hardly ever came.

**Fix.** The follower collects in full after every 30 s of the show, and gives the freed memory back. Breaking each cycle would have to be done again for every later cache.

**Test.** tests/audit/test_following.py, `test_z1743_what_earlier_rounds_have_read_is_let_go`.

**Cost.** One full collection in each 30 s, in a process that nothing waits for.
