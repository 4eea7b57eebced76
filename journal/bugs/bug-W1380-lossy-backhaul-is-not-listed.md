# W1380: a lossy backhaul link is not listed (open)

**Found by** a tester, which is a model, on real processes. A backhaul link that carried video lost 15% for 55 s, and was never in `/status`'s `lossy_links` or in `/metrics`. A radio link beside it was.

**Cause.** The controllers keep only whether a backhaul link is usable, and their survey has losses for the air's links alone. The page keys losses by pairs of relays, which cannot tell the two kinds apart.

**Test.** `test_w1380_...` in tests/web is a strict expected failure.
