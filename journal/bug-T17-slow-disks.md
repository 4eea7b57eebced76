# T17: slow disks gave outages of 16 s

**Found in** the project's own documents, for disks that do 20 operations a second.

**Cause.** A restart of the controllers waited for about 70 syncs in a row. The first build of 0.3.0 cut that to eleven ([store-syncs.md](store-syncs.md)).

**Fix.** That, and a founding no longer writes its seed, which took up to two syncs for each copy that it fetched, and two more on each follower. The founders also write their marks side by side.

**Test.** `tests/store/test_syncs.py` counts the syncs between a restart and the first commit.

**Cost.** None.
