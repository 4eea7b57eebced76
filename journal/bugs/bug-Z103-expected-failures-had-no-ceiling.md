# Z103: expected failures had no ceiling

**Found by** models that checked the judges.

**How it showed.** The expected failures of crowded frames and of F54 would have passed however long the darkness grew.

**Cause.** Any failure of the test counted as the expected one.

**Fix and test.** Each now has a ceiling, above which it fails outright. Nothing bounded a deputy's takeover either, and `test_z103_...` in tests/air/test_who_runs_the_air.py now does.
