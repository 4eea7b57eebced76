# T481: a store that shrank beside a stranger's folder waited for ever, and said nothing

**Found by** a tester, a model, on real processes. [D106's fix](bug-D106-a-disk-of-another-line.md) caused it.

**Cause.** Controller 0 kept only the highest of the folders that it had read, while the founder now wanted a lower one.

**Fix.** It keeps them all, and the founder names the revision. It costs nothing.

**Test.** `test_t481_` in `tests/store/test_restored_disks.py`.
