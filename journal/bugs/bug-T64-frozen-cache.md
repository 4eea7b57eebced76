# T64: a frozen disk that also held the cache kept the city dark

**Found by** an independent tester, a model, on real processes. With the record and `~/.cache` on one frozen disk, a restart waited for the thaw.

**Cause.** Every start wrote to the cache though it needed nothing new: a file to see whether it could, the replay's date, and two locks. Numba does the same beside the source, at each import.

**Fix.** model/cache.py asks the system whether a folder may be written, for Numba too. What is there is used without a write. The replay and the viewers' ports are written by a thread, which is waited for 2 s at most.

**Test.** `test_t64_…` in tests/model/test_cache.py. The first failed without the fix, and the second tests the new wait.

**Cost.** What is made during a freeze is not kept. A first start, which must compile or fetch etcd, still waits for the thaw. So does the end of a process that began a write.
