# W2406: in format 1 a caption is confirmed though no head-end aired it (open)

**Found by** a tester, a model. With the only head-end dead, posted lines were confirmed, although every node ran 0.6.0.

**Cause.** A head-end of 0.5.0 never answers a line, so in format 1 the page does not take silence for a refusal.

**Not fixed.** No fix was tried before the release. The page would have to go by the releases that the head-ends last stated, and not by the format. Turning on format 2 ends it.

**Test.** `test_w2406_...` in tests/web/test_waiting_orders.py is expected to fail.
