# Q5: one 8% link left a ring with no standbys

**Found by** an independent tester, a model (`planning/plan-no-standby-over-usable-link.py`).

**How it showed.** Any of three failures took the base layer from others, with half the frame free.

**Cause.** The links that the search goes round were taken out of the whole problem, standbys included. `improve` did the same above 12%.

**Fix.** Both first guard the base layer over the good links, and then over all usable ones. Of 600 random lossy meshes, 24 with a roomy frame had gaps before,
and none after.

**Test.** `test_standbys_use_any_usable_link_and_improving_keeps_them` in tests/planner/test_lossy_cities.py.

**Cost.** A few more senders of the base layer on lossy meshes.
