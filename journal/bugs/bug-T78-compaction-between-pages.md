# T78: a compaction between two pages failed a read of the store

**Found by** reading [T71](bug-T71-answers-over-4-mib.md)'s fix. A developer, a model, then forced the order on a real etcd. It has not been seen in a running cluster.

**Cause.** Every page is read at the first one's revision, and the leader of etcd drops old revisions after every 64 writes. A later page was then refused. No answer was wrong,
but a leader whose read or swap fails stops leading until it has read again.

**Fix.** Such a read begins again.

**Test.** `test_t78_…` in tests/store/test_pages.py, which failed without the fix. Its neighbour shows that a write between pages is not seen.

**Cost.** None.

**Ruled out beside it.** head_end/peer.py looks up each of `Word.gateways` in `Word.answered`, which defaults to empty. Both come from the same grants, the second forgets none, and no release sent a `Word` without it.
