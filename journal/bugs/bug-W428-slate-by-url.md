# W428: a slate that was given by its URL counted as a working source, and was fetched without end

**Found by** an independent tester, a model, on real processes. 

**Cause.** Only files knew of stills.

**Fix.** A fetched backup that ends after one picture with no sound is kept as the slate. The laps of a film on the web are no longer logged.

**Test.** `test_w428_…` in tests/sources/test_films_go_on.py.

**Cost.** A camera's address for snapshots, given as a backup, now shows only its first.
