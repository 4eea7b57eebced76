# W54 (open): a short part of a copy hides breaches that it could not clear

**Found by** an independent tester, a model, who checked W52's change with planted breaches. In a copy without file times, a short `lost/` hid an outage with no bursts, and a short `events.jsonl` a gateway's packet that was in no picture.
The verdict is *not shown*, never *kept*.

**Cause.** `audit/extent.py` drops whole clauses after the end of a short part. It does not ask whether the lost rows could have cleared the breach.

**Fix.** None was tried. W38's fix stays, since without it a sound run is called broken.

**Test.** `test_a_short_lost_table_in_a_copy_without_times_hides_no_outage`, an expected failure.
