# 1280: `audit` passed over some air of a capped record

**Found by** the independent checker, a model, by reading the follower's first commit. It was never released.

**Cause.** To go on from a record's chapters, the audit plays their last 30 s again. It dropped all that it found there, so as to count nothing twice. Those rows, and any before them that the cap had left, were therefore judged only by the chapters. A row that was planted there afterwards went unseen.

**Fix.** `audit` plays all the air that is on record. A breach in the part that the chapters cover counts unless they have one of its clause there. A claim to have served must satisfy every pass that covers it, where any one used to do.

**Test.** tests/audit/test_following.py, `test_air_that_a_chapter_covers_is_checked_again_while_it_is_on_record`.

**Cost.** None that was measured.
