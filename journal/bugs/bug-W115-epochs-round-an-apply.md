# W115: `explain` and `export` refused committed epochs round an `apply`

**Found by** an independent tester, a model.

**Cause.** A record's mesh.json has all that ever was, and its plans keep rows for removed relays, which meshes/N.json lacks. So no file fitted.

**Fix.** record/meshes.py pairs an epoch with the mesh then in force, whichever of the record's meshes is named. A rescue whose tree led through a removed roof is hung anew by its flood.
An edited mesh is taken as it is, and so is a plan that has been copied out of its record.

**Test.** `test_w115_each_epoch_is_explained_...`. **Cost.** None.
