# T71: the store was stuck once its kept plans passed 4 MiB together

**Found by** a developer, a model, profiling [T60](bug-T60-plans-near-the-limit.md) on real store processes. With the deadline lifted, a large plan was written, and then every read on every member failed.

**Cause.** The JSON gateway of etcd 3.4.16 gives no answer over 4 MiB. That stops one plan of that size, and also a member that rejoins, or a reader that connects, since those ask for all the kept plans at once.
Sixteen plans of the largest city come to about that much.

**Fix** (`parts.py`). A value of over 500 kB is stored in parts, and a range is read in pages of eight keys, all at one revision. etcd's data is scratch, so no file's format has changed.

**Test.** The one that names T71 in `tests/store/test_large_plans.py`, with one large plan and with many.

**Cost.** A member that joins makes about three calls in place of one.
