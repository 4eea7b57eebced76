# W445: a record that had lost meshes/N.json was called broken

**Found by** an independent tester, a model, who deleted that file from a sound run's record. `audit` named three breaches, and no gap.

**Cause.** Nothing said that the file should be there, so its loss looked like an `apply` that was never stored.

**Fix.** run.json lists `mesh_epochs`. A lost one makes the verdicts "not shown", and is taken to have brought in all that had been ordered. Records of 7de563e have no such list, and are judged as before.

**Test.** `test_w445_...`. An older test planted an ignored `apply` by deleting the file, and now takes it off the list too. **Cost.** One number for each `apply`.
