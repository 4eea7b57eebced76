# W1380: a lossy backhaul link is not listed

**Found by** a tester, which is a model, on real processes. A backhaul link that carried video lost 15% for 55 s, and was never in `/status`'s `lossy_links` or in `/metrics`. A radio link beside it was.

**Cause.** The controllers keep only whether a backhaul link is usable, and their survey has losses for the air's links alone. The page keys losses by pairs of relays, which cannot tell the two kinds apart.

**Fix.** A survey gives each backhaul link's loss both ways, and the page names such a link with its higher end first, as every other set of links does. The roofs behind it are found by the link that really feeds them.

**Test.** `test_w1380_...` in tests/web/test_lossy_links.py.
