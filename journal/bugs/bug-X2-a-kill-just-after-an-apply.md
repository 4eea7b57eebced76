# X2: a kill just after an `apply` left the whole record unjudgeable

**Fixed. Found by** a tester, a model, on real processes.

Lines are written at once, and `mesh.json` was replaced only at the next save. So a kill in between left an event that named roofs which the record lacked, and `audit` refused it all.
`mesh.json` is now safe on disk before any later line is written. Teaching the audit to pass over that event would have left the plans and the viewers' lines, which name the same roofs.

Only the air's command switches a new roof on, so an `apply` is now answered only once that is done, or after 3 s more (tests/faults/test_desk.py).

**Open.** If the plan cannot reach the air in that time, or the command is lost before it answers, the roof waits for its return. The test named X2 in tests/cluster/test_added_machines.py is expected to fail.
A keeper could be given the site configuration at the commit, and start the roof under a deputy. That is safe for all but a gateway, and has not been tried.

Test: the one named X2 in `tests/simulation/test_growth.py`.
