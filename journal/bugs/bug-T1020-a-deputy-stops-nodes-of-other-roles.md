# T1020: a deputy stopped the head-end and controller 0 after a roof was removed

**Found by** a tester, a model, on real processes.

**Cause.** A deputy's ledger lists the removed roofs by number. Every keeper took that list for its own nodes, so removing relay 0 stopped head-end 0 and controller 0, and kept them stopped.

**Fix.** Only the relays' keeper reads that list. The other users of the ledger's numbers, `posts.py` and `news_in`, already belong to relays alone.

**Test.** `test_t1020_...` in tests/faults/test_deputy_conductor.py.
