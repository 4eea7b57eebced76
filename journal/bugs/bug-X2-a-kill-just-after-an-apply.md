# X2: a kill just after an `apply` left the whole record unjudgeable

**Fixed. Found by** a tester, a model, on real processes.

Lines are written at once, and `mesh.json` was replaced only at the next save. So a kill in between left an event that named roofs which the record lacked, and `audit` refused it all.
`mesh.json` is now safe on disk before any later line is written. Teaching the audit to pass over that event would have left the plans and the viewers' lines, which name the same roofs.

An `apply` is answered only once its roofs are switched on, or after 3 s more (tests/faults/test_order_client.py).

If the plan reached the air only under a deputy, the roof still waited for the air's command. The deputy now does those works itself, by its ledger (bug T224), and learns the running epoch from the shards' votes.
Starting the roof at the commit would have been simpler, but is not safe for a gateway. A deputy gives no orders, so an old path that the new roof replaces stands until the command is back.
The tests named X2 in tests/faults/test_deputy_conductor.py and tests/cluster/test_added_machines.py show it.

Test: the one named X2 in `tests/simulation/test_growth.py`.
