# J17: two numbered neighbours were read as one other site

**Found by** an independent tester, a model, who tried the fix of J16 with `import`. It came from that fix. `3,227` became a link to 3227, though 3 and 227 were sites.

**Cause.** A first pass, for remarks, ungrouped digits before the comma or space had been tried as a separator.

**Fix.** There is one pass. It parts a stretch, and takes it for a grouped number only if its parts are not all ids.

**Test.** `test_j17_…` in tests/maps/test_neighbour_cells.py, which failed without the fix.

**Cost.** None.
