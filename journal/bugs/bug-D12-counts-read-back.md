# D12: an accepted `viewers` action made the record unreadable

**Found by** an independent tester, a model, which gave 600,000 viewers each to two layers past the top. The audit then exited 2.

**Cause.** The limit held for each count, and the record holds their sum.

**Fix.** The limit is now on the sum, which recording does not change. It is a thousand times the old one, so records that were spoilt in this way
open again.

**Tests.** `tests/model/test_event_fields.py`.

**Cost.** None.
