# J13: a list of grouped numbers was parted at its commas

**Found by** an independent tester, a model, as a lead: the neighbours `1,105; 1,106` made a link to site 1, and none to 1105.

**Cause.** J12's fix knew a grouped number only as a whole cell.

**Fix.** A cell is parted at semicolons and bars first, and each part is judged as a cell was.

**Test.** `test_j13_…` in tests/maps/test_weak_evidence.py, which failed without the fix.

**Cost.** None.
