# T7: the air's full disk made every start exit 2

**Found by** the project's list of known bugs. For example, with no room for the record, the air's unit failed again and again.

**Cause.** Beginning the record was the one write that had to succeed. Saving compiled code and probing the cache were others.

**Fix.** A real run goes on, and the savers make the folders when there is room. The cache is used as it is. `simulate` still refuses, since the
record is all that it makes.

**Tests.** `tests/model/test_saving.py` and `test_compiled_cache.py`.

**Cost.** A run whose disk never has room cannot be audited, and exits 2 at its end.
