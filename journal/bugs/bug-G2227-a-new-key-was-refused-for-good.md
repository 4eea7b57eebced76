# G2227: `--new-key-at` was refused for good

**Found by** a tester, a model, on real processes of 0.5.0, after `apply` had removed a gateway and `setup` had added controllers.

**Cause.** The removed gateway's file was never written again, and its old `run_id` counted as a change of mesh.

**Fix.** The fix of T2047 had cured it already, since `setup` passes over the files of removed roofs. The script no longer showed it.

**Test.** The one named T2047 in tests/standalone/test_any_page.py, which changes the number of head-ends.
