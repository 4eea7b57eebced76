# W441: `api.conditions` forgot each link's better direction

**Found by** a tester, a model. With nothing failed, `api.repair` lowered a rate from 0.99 to 0.66 Mbps.

**Cause.** It listed the fields of `Conditions` one by one, and left out `lesser_losses`.

**Fix.** It passes them on, except for links whose loss the caller gives. It costs nothing.

**Test.** `test_w441_` in `tests/planner/test_lossy_search.py`.
