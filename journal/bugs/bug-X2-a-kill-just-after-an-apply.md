# X2: a kill just after an `apply` left the whole record unjudgeable

**Fixed. Found by** a tester, a model, on real processes.

Lines are written at once, and `mesh.json` was replaced only at the next save. So a kill in between left an event that named roofs which the record lacked, and `audit` refused it all.
`mesh.json` is now safe on disk before any later line is written. Teaching the audit to pass over that event would have left the plans and the viewers' lines, which name the same roofs.

Only the air's command switches a new roof on. If it is lost just then, the roof waits for its return.

Test: the one named X2 in `tests/simulation/test_growth.py`.
