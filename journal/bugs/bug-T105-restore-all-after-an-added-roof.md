# T105: "Restore all" of an added roof and a controller raised IndexError

**Found by** a tester, a model, on real processes. Neither started, and the record lost 30 s.

**Cause.** The record's cap followed every event that names a controller in a world of the founding mesh, which lacks the roof.

**Fix.** It came with [the cap's other faults](bug-W109-cap-forgets-an-apply.md), and the tester's script passes.

**Test.** `test_w109_w117_t105_` in `tests/simulation/test_records_of_orders.py`.
