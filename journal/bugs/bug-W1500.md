# W1500: backhaul's filed loss was logged as a failure

**Found** on standalone relays whose links were filed at 5%. Whenever links came back, the page's log said "Up to 5.0% loss on 12 of the links".

**Cause.** The log took the filed losses from the air's links alone. For the same reason it could say that loss was as in the mesh file while a backhaul link lost more.

**Fix.** `lossy_links.filed` has both kinds, and the log and the list of worsened links share it. The test is `test_w1500_...` in tests/web/test_lossy_links.py.
