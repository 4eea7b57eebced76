# D2005: after a restore, roofs kept the old notice and ignored new ones

**Found by** two testers (models). After the controllers were restored or replaced, roofs showed the old emergency
notice for up to a week, while `notice` said that all had the new one.

**Three causes, and their fixes.**

1. A roof refuses a board with a lower serial, and serials began again. They no longer go back (see D2006).
2. A restored store that lacks the notice has no withdrawal to air, so nothing ever took the old board down. Stamps
   already say whether any notice stands. A relay now drops a board that is 2 s older than a stamp which says that
   none does. A rescue's stamps have no room for that bit, so they count neither way.
3. The count was inferred from who had video. See W2025.

**Not chosen.** Airing an empty board all the time. It would make every relay take the base layer promptly, in
every show, for the sake of a rare restore.

**Cost.** Stamps are not signed, so a stolen roof can take notices down at its neighbours while it forges them. It
could already darken them.

**Test.** `test_d2005_a_notice_that_the_store_has_forgotten_is_taken_down`.
