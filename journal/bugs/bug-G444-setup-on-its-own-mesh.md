# G444: `setup` on the folder's own mesh file skipped its guards

**Found.** An independent tester, which is a model, found it on the real programs. With `frame_ms` edited there, frame numbers would repeat under one key.

**Cause.** The mesh as it had been was read from the edited file.

**Fix.** It is also compared with the site files that the last `setup` wrote. The fixes of D100 and W104 would have had the same hole.

**Test.** The two `test_g444_` tests in `tests/standalone/test_setup_again.py`.
