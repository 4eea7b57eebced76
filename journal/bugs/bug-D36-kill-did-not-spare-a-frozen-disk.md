# D36: a `kill` did not call off the emptying of a frozen disk

**Found by** an independent tester, a model, who followed the advice in T73's error. After the thaw the store's files were deleted all the same.

**Cause.** The keeper hung in its first deletion, and finished the rest before it read the `kill`. No signal takes back a call that is inside a frozen disk.

**Fix.** It first sets the folder's time, in a thread, and deletes nothing unless that returns within 3 s. Otherwise the disk stays owed, as a read-only one does, and only a later order replaces it.

**Test.** `test_d36_…` in tests/testbed/test_controller_folders.py, which failed without the fix.

**Cost.** A disk that freezes in the moment between that check and the last deletion is still replaced at the thaw. So is one whose machine was cut off just as the order reached it.
