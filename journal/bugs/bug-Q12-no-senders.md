# Q12: `plan --no-reserve` could crash where the base layer does not fit

**Found by** the planner's own property test, when a developer, a model, ran it on new cases (Z7).

**Cause.** A search that finds no room can try having no senders at all, and then divided by their number.

**Fix.** It counts at least one. The search goes on, and `plan` names the crowded place.

**Test.** `test_q12_…` in tests/planner/test_search.py, which failed without the fix.

**Cost.** None.
