# E89: RTMP commands went unanswered

**Found by** an independent tester, a model, with a hand-made sender on real processes.

**Cause.** Three commands were answered, and none once a stream had begun. A connection and its stream were one object.

**Fix.** One place answers every call and ping, at any time. A connection may carry one stream after another, and shows the key for each.

**Test.** `test_e89_…` in tests/sources/test_rtmp_senders.py.
