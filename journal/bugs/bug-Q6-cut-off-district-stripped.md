# Q6: `repair` stripped a cut-off district although slots were free

**Found by** an independent tester, a model (`planning/repair-takes-slots-of-cut-off-relays.py`).

**How it showed.** Three cut-off relays went from five layers to one, with 39 slots free and 14 needed.

**Cause.** Their slots are freed first, and the search for room cannot tell those from slots that nobody had.

**Fix.** When a draft is finished, each sender that took such a slot moves to one that nobody claims, if there is one, lowest layers first. Its row changes
anyway.

**Test.** `test_a_cut_off_district_keeps_its_slots_while_others_are_free` in tests/planner/test_lossy_cities.py.
The new slot numbers made a test of capped records fail. It wanted the same rate from a whole record and a trimmed one, but only a whole one lets the audit shorten a
relay's claim, here by 4 frames. That test now compares two trimmed records, with and without their old plans.

**Cost.** While relays are cut off, the frame is packed less tightly. Their slots are still free for the next repair.
