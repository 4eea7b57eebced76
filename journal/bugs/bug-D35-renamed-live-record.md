# D35: renaming a live record split it in two

**Found by** a tester's lead, which a developer, a model, repeated on real processes. After `mv record kept`, the run wrote the rest into a new `record` with no `mesh.json` and no marks, which `audit` refused, and exited 2.

**Cause.** The writers used the folder's name.

**Fix.** They use a path through a descriptor that the launcher holds, as the final audit already did. The recorder follows it too, so the launcher makes itself dumpable, as it is anyway unless `setcap` has privileged its Python.

**Tests.** Those that name D35 in tests/testbed/test_moved_records.py.

**Cost.** If the folder is deleted, or moved to another disk, nothing more is written. The log and the exit code say so. What used to be written then could not be audited either.
