# W78: a rate was stated without saying whom it leaves out

**Found by** a tester, a model, on Freifunk Leipzig. `plan` led with "6 Mbps, proven best" while 57 of 102 access points had no usable path. The count stood five lines lower. The operator's page opened on one of them, and so on a black picture.

**Cause.** Every rate counts only reachable access points, and each place that stated one chose for itself whether to say so. The page picked the farthest access point over all links, usable or not.

**Fix.** `model/left_out.py` has the words once. `plan`, `explain`, `advise`, the audit's summary, `report` and the operator's page put them in the same sentence as each lowest rate and floor. They are there when nobody is left out too, so that their absence never has to be read as a figure. The page picks over usable links.

**Test.** `test_every_lowest_rate_and_floor_says_in_its_own_line_how_many_it_leaves_out` in tests/planner/test_true_answers.py, and tests/audit/test_darkness.py.
