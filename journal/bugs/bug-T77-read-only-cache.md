# T77: a read-only disk that held the cache blocked every start on a machine without internet

**Found by** an independent tester, a model, on real processes. `run` said that it could not install etcd, though a sound one was in the cache.

**Cause.** A cache that cannot be written is passed over for one among the temporary files, and etcd was looked for only there.

**Fix.** The user's own cache is looked in first, whether or not it can be written.

**Test.** `test_t77_…` in tests/model/test_cache.py, which failed without the fix.

**Cost.** None. A replay's clip is still made again in the other folder.
