# W701: the page listed a link that `apply` put back as a failure

**Found by** a tester, a model, in 14 of 33 such orders during [the long run](../an-hour-of-faults.md).

**Cause.** The link stops being a removed one when the order is stored, and is mended a moment later. A sample in between saw an ordinary link that was cut.

**Fix.** `World.removed_links` keeps it until it is mended. The page's list, its map and `/metrics` all use that.

**Test.** `test_w701_...` in tests/web/test_changed_mesh.py. **Cost.** None.
