# W1588: `prepare` did not encode a replay's clip

**Found by** a model as tester. The first head-end of a new release, on under four cores, took 19 s to start.

**Cause.** A clip is kept for one release, mesh and file, and `prepare` knew neither of the last two.

**Fix.** `prepare FOLDER` encodes it.

**Test.** The one named W1588 in `tests/standalone/test_network_folder.py`.
