# T840: a frozen writer held the viewers' port

**Found by** a tester, which is a model, in the fix of T740. A relay that was restarted while its disk was frozen served no viewer until the thaw.

**Cause.** `lc state` inherited the sockets in which the viewers' listener is kept. Stuck in the disk, it outlived its relay, and so did the listener.

**Fix.** It closes them before it writes anything.

**Test.** `test_t740_` in `tests/standalone/test_keeping.py`.
