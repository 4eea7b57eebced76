# W13: planner options were ignored on a used state folder

**Found by** an independent tester, a model, on real processes, for `--whole-layers`.

**Cause.** A stored plan was resumed if it fitted the mesh, whatever it had been planned with.

**Fix.** A commit names the options that were not the defaults: `--method`, `--no-reserve` and `--whole-layers`. A run with others plans afresh, under the next epoch.

**Test.** tests/controller/test_changed_options.py.

**Cost.** One more field in a stored commit. Those of earlier releases count as made with the defaults, so under other options they are planned afresh once.
