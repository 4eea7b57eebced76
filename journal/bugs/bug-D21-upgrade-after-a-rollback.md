# D21: upgrading again after going back to 0.2.0 wiped the store

**Found by** an independent tester, a model, on the first build of 0.3.0. The three runs had epochs 1 to 6, 5 to 7, and 1 to 6.

**Cause.** 0.2.0 took the salvage's checksum for one more key, and carried it along. 0.3.0 then summed over the stale key, wrote a file that failed its own
check, and had by then wiped etcd's data and called the disk undamaged.

**Fix.** Whatever 0.2.0 was the last to touch is stripped of the newer keys and checked against itself (`files.as_released`). Its mark shows that it was. Since D1,
nothing is wiped by reading.

**Test.** `test_a_store_goes_on_after_release_0_2_has_used_a_newer_folder`, with the stale keys in etcd's data and in the salvage.

**Cost.** None.
