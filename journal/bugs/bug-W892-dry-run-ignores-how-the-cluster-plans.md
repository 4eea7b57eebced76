# W892: `apply --dry-run` ignored how the cluster plans

**Found by** a model as tester, on real processes. With `--whole-layers`, a dry run said to expect 5.6 Mbps, and the `apply` gave 3.6.

**Cause.** It planned with the default options, since the operator's port did not give the cluster's.

**Fix.** `GET /mesh?planning` gives the method, the reserve and whole layers, and the dry run plans with them. For a scheduler of the user's own it foresees no rate. It also makes the check of the rescue that `apply` makes.

**Test.** `test_w892_...` in tests/web/test_full_frames.py.
