# W12: Ctrl-C through `tee` gave exit 1

**Found by** an independent tester, a model, which ran `lanterncast run 2>&1 | tee log`. The report said that all was kept.

**Cause.** Ctrl-C ends `tee` too. Printing the summary raised, and so did printing that error.

**Fix.** Output that has no reader is dropped (`cli/output.py`). A result that a full disk refuses is still exit 2.

**Tests.** `tests/testbed/test_endings.py`.

**Cost.** None.
