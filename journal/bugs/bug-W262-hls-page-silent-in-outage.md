# W262: the page's HLS fallback said nothing of an outage

**Found by** an independent tester, a model, who saw it once.

**Cause.** The transcoder holds the last picture, so the player never waits, and the page went only by the player.

**Fix.** HLS answers have a header, `Lanterncast-Layers`, with what the relay receives. The page reads it every 2 s, and tells of an outage that two looks have seen.

**Test.** `test_w262_…` in tests/viewers/test_moves.py.

**Cost.** A `HEAD` request every 2 s from such a page.
