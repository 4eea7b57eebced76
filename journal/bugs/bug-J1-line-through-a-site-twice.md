# J1: a line that passed a site twice lost and invented links

**Found by** an independent tester, a model (`planning/import-line-through-a-site-twice.py`).

**How it showed.** A line drawn out and back from a hub lost one link and invented another, with no note.

**Cause.** Every repeated stop was removed, and not only consecutive ones.

**Fix.** Only consecutive ones are.

**Test.** `test_a_line_may_pass_a_site_twice` in tests/maps/test_rows_and_numbers.py.

**Cost.** None.
