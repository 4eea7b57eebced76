# W106: the package still called itself 0.3.0

**Found by** a tester, a model. `pip install --upgrade` from a git URL exited 0 and kept the old code.

**Cause and fix.** The version in `pyproject.toml` had not been raised, and is now 0.4.0.

**Test.** `test_w106_…` in tests/released/test_upgrading.py.
