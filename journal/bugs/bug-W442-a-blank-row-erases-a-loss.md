# W442: a repeated row with no reading erased a measured loss

**Found by** a tester, a model. `a,b,0.5` and `a,b,` gave a lossless link, and no note said that the blank was taken for perfect.

**Cause.** `settle_qualities` took the blank row for a second radio, and presumed it perfect.

**Fix.** The presumption is gone. A link that no row measures still has no loss.

**Tests.** `test_w442_...` in tests/maps/test_rows_and_numbers.py. Two cases of J3's there demanded that the blank row wins. Another model, which wrote none of this, agreed that they were wrong. They now demand the measurement, on the same files.
