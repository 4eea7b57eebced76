# T740: a slow disk kept a roof dark

**Found by** a tester, which is a model. After a short cut or a change of key, a roof whose disk was slow or hung stayed dark, and so did all behind it.

**Cause.** A relay starts afresh at both. Its process wrote its mark as it ended, behind any write under way, and its successor read that from the disk.

**Fix.** The mark passes through the keeper's memory. A process of its own, `lc state`, writes it down.

**Test.** `test_t740_` in `tests/standalone/test_keeping.py`.

**Cost.** One more process a roof. After SIGTERM the file is up to 0.6 s old, as it already was after a kill.
