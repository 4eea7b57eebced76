# W892: `apply --dry-run` ignores how the cluster plans (open)

**Found by** a model as tester, on real processes.

**How it showed.** On a row of 8 roofs with `--whole-layers`, a dry run that added a ninth said to expect 5.6 Mbps. The `apply` gave 3.6.

**Cause.** `_expected` in `cli/apply_command.py` calls `best_plan` with default options, and the operator's port does not give the cluster's.
By reading, `--method` and `--no-reserve` are ignored too. Nor does a dry run call `check_rescue`, so it may pass a file that `apply` refuses.

No fix was tried, for lack of time, and it has no test.
