# T21: an empty compiled file failed every later start

**Found by** an independent tester, a model, which emptied numba's files, as a power cut can.

**Cause.** Numba unpickles whatever is there, and syncs nothing.

**Fix.** Each file ends with a checksum, and one that fails it is compiled again (`model/compiled_cache.py`). Catching the error would not have done
for a file that is blank inside, whose machine code would be run.

**Tests.** `tests/model/test_compiled_cache.py`.

**Cost.** It subclasses numba's cache, which is not a public interface. The tests would show a change there.
