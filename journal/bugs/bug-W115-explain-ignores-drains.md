# W115: `explain` took a drained roof for a way round

**Found by** an independent tester, a model. It said that a death would cut off nobody, and three access points went dark.

**Cause and fix.** Its questions were asked of the mesh file alone. They now allow for the plan's drains, in the score, the map, the cuts and the repair.

**Test.** `test_w115_a_drained_roof_is_no_way_round`. **Cost.** None.
