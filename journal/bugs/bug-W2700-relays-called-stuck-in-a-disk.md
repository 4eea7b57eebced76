# W2700: relays that stopped together were called stuck in a disk

**Found by** the timed runs of 4,000 relays on a full machine. At the end the log said of a few relays that each "is stuck in a disk, and cannot start again until that answers". A relay writes nothing.

**Cause.** A killed process counted as stuck if it slept uninterruptibly through two looks, an eighth of a second apart. I watched the end of such a run from outside, at a load of over 200.
Of 1,447 such sleeps, all were in threads that were freeing their memory, and two thirds showed `unlink_anon_vmas` or a function like it. Forks of one process share those locks, and a lock's holder waits for a core like anybody. The longest sleep was 3.4 s.

**Fix.** A thread that has let go of its memory and still has its files is not stuck, since only closing the files can need a disk. `/proc` shows both, so no kernel function is named.

**What failed.** 1,200 forks of a small script, killed on two busy cores, never slept through two looks.

**Cost.** A keeper waits for those relays too, as it does for one that waits for a core.

**Test.** `test_w2700_...` in tests/machines/test_keepers.py.
