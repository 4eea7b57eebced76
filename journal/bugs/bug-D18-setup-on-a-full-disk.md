# D18: `setup` again on a full disk broke the cluster's folder

**Found by** an independent tester, a model, which filled the disk first. Afterwards neither `node` nor `setup` would take the folder.

**Cause.** The old files were moved away before the new were written.

**Fix.** The new files are written and synced in a draft folder, and then renamed into place (`testbed/cluster_folder.py`). A power cut between two
renames can leave a mesh and a cluster file that disagree, which `setup` mends.

**Tests.** `tests/testbed/test_setup_again.py`.

**Cost.** None.
