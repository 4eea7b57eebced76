# W442: a repeated row with no reading erases a measured loss (open)

**Found by** a tester, a model. `a,b,0.5` and `a,b,` give a lossless link, and no note says that the blank was taken for perfect.

**Cause.** `settle_qualities` takes the blank row for a second radio, and presumes it perfect.

**Tried.** Without that presumption, 617 of the importer's tests pass. Two cases of J3's demand that the blank row wins, so they must first be replaced, and somebody else must check that.

**Test.** The expected failure in `tests/maps/test_rows_and_numbers.py`.
