# W2406: in format 1 a caption was confirmed though no head-end aired it

**Found by** a tester, a model. With the only head-end dead, posted lines were confirmed, although every node ran 0.6.0.

**Cause.** A head-end of 0.5.0 never answers a line, so in format 1 the page did not take silence for a refusal.

**Fix.** The page no longer goes by the format. Silence confirms a line only while the active head-end has stated that it runs 0.5.0, and the page has a line to a head-end. It asks that anew each time that it sends, so a takeover between the two releases is followed.

**Cost.** None. Whether a head-end of 0.5.0 has aired a line cannot be known.

**Tests.** `test_w2406_...` in tests/web/test_waiting_orders.py and tests/web/test_captions.py. The script passes.
