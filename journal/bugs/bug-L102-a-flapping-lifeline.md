# L102: a flapping link ranks as a likely lifeline

This is [L1](bug-L1-a-flapping-lifeline.md) under another id, and that entry has its finder, cause and fix.

**Test.** `test_l1_*` in tests/controller/test_beliefs.py.
