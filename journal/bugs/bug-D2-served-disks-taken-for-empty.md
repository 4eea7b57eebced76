# D2: disks that had lost their log counted as empty

**Found by** an independent tester, a model, which restored a backup that left out large files. The store started at epoch 1 and wiped the databases.

**Cause.** Emptiness was judged by one folder, `wal/`. In the first build of 0.3.0 a missing `salvage` did the same. And only damaged disks were counted
against a founding, so one damaged disk beside two empty ones also gave epoch 1.

**Fix** (`salvage.py`, `rules._doubt`). A disk that has served and yields nothing is damaged. A new folder gets its salvage before its mark, so a mark alone
shows a loss. An older one has served if `served` exists or its database holds the store's keys, and it must then have both log and database. If any disk is
damaged, and most yield nothing, the store stops with one line that says what each has lost, and changes nothing.

**Not built:** going on from the database alone. etcd saves it up to 0.1 s behind the log and was always ended by SIGKILL, so it proves nothing.

**Tests.** `tests/store/test_damaged_disks.py` and `test_released_stores.py`, and the mutation `DamageTakenForEmptiness` of the model.

**Cost.** An older folder with a whole log and an empty database used to open, and is now damaged. If every disk is put back to the same older state, or
loses the same end of its log, nothing can tell.
