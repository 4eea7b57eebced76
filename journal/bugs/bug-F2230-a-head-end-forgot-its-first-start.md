# F2230: a head-end forgot its first start

**Found by** a tester, a model, on real processes. Its disk was full at that start, so a later one refused a missing backup film.

**Cause.** The mark was written once, unsynced, and its error was hidden.

**Fix.** A thread writes it durably, and tries each second until that works. The start waits a second at most. Meanwhile an empty file in the user's cache stands in, which also serves a folder that is read-only for good.

**Cost.** None was found. If neither place can ever be written, each start is still a first one.

**Test.** The one named F2230 in tests/head_end/test_launch.py.
