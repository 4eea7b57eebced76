# L1: a flapping link was preferred to one that nobody had lost

**Found by** reading the code. Where only doubtful links reach a relay, `_lifelines` prefers those that nobody has lost. A flapping link counted as one of them, so a district could be fed over it while a steady way existed.

It is no last resort either, which was the first idea. A flapping link is known to be up, while a link that the last leader planned round, or one to a relay that two neighbours have just lost, may well be down. It now ranks between the two.

It also lost to a link of 85% loss, which left a relay on the base layer. F49's test found that once the doubt lasted 20 s.

**Test.** `test_l1_*` in tests/controller/test_beliefs.py and F49's.
