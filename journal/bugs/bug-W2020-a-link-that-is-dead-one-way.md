# W2020: a link that is dead one way, or too thin for the base layer, counts as a way round

**Found by** a model as tester, on real processes. The page said "Live" for part of every 10 s, and a `drain` then darkened roofs. This is the part of W2020 that lies in how links are judged.

**Cause.** One end's word that a link was down gave way to any report from the other end that was 1 s newer, and each end repeats its own every 10 s. No sender ever said that the base layer did not fit.

**Fix.** A link is down while either end says so. Only the word of an end that is cut off gives way. That holds on the air too. A sender tests a doubtful link, and reports one that cannot carry the base layer ([ip-links-as-they-are.md](../ip-links-as-they-are.md)).

**A first fix was too slow.** A test's question rode on full packets, which such a link mostly loses, and the next test came 8 s later. A test now goes on until it has two answers.

**Test.** `tests/controller/test_one_way_links.py`, and `test_w2020` in `tests/standalone/test_real_links.py`. One test in `test_beliefs.py` asserted the old rule, and now asserts the new. The script reads "Live" in 0 of 59 readings, and the drain is refused.
