# W109: a joined record blamed relays that were still easing

**Found by** an independent tester, a model. After a restart of the air's command, relays were said to serve pictures "sooner than due".

**Cause.** Their last row named a picture from before the record. The audit then took their lag to be the whole delay.

**Fix.** After a row whose picture the record lacks, the lag is unknown until the next row. The row after that is judged again.

**A first form** forgave the row after any false row. It was landed without running tests/audit/test_delay.py, six of whose cases it failed, and was mended five minutes later.

**Test.** `test_w109_a_relay_may_still_be_easing_...`. **Cost.** One skip at each relay can go unseen in a joined record. Starvation is still judged there.
