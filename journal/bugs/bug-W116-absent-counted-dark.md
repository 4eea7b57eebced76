# W116: `report` counted an access point as dark while it was not in the mesh

**Found by** an independent tester, a model: 11.3 s in places.csv, for 1.3 s in report.json.

**Cause and fix.** Absence looked like a stretch with no layers. It is now marked. The page's charts, lossy links and lost layers also placed each access point at its first relay, and now follow it.

**Test.** `test_w116_an_access_point_that_is_not_in_the_mesh_is_not_dark`. **Cost.** None.
