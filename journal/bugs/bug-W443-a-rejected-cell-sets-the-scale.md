# W443: one rejected cell divided every other loss by 100

**Found by** a tester, a model, with losses of 0.3, 0.5 and 999.

**Cause.** The scale was chosen from all numbers, also those that no scale explains. Qualities had the same mistake, where 999 turned a scale of 100 into one of 255.

**Fix.** Such numbers have no say. It costs nothing.

**Test.** `test_w443_` in `tests/maps/test_rows_and_numbers.py`.
