# W2224: `prepare` said that it had prepared, and had kept nothing

**Found by** a tester, a model, on real processes, on a full disk and on one that later turned read-only. Each start of the relay then compiled.

**Cause.** `prepare` wrote to the caches as nodes do, which hide every error and wait only 2 s. A cache that could not be written was not read either.

**Fix.** `prepare` runs under `cache.insisting`, which waits for each write and exits 2 with the first error. Linked code, Numba's code and clips are now read from a cache that has turned read-only.

**A failed attempt.** The first fix missed a disk too full even for the cache's folder. The code then went to the temporary folder, which a reboot empties, and the script still showed the bug. That now counts as a failure too.

**Cost.** `prepare` waits for a frozen disk. For a user who has no cache at all it still prepares only the temporary folder. A machine with no folder at all that can be written still does not use Numba's cache.

**Tests.** tests/system/test_prepare.py, and the one named W2224 in tests/system/test_compiled_cache.py.
