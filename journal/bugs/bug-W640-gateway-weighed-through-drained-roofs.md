# W640: `explain --gateway` planned through drained roofs

**Found by** an independent tester, a model, with a record's drained epoch.

**Cause.** W115's fix gave the drains to the other parts of `explain`, but a gateway is weighed with a fresh plan of the mesh alone.

**Fix.** That plan and its figures take the drains too.

**Test.** `test_w640_…` in tests/planner/test_what_if.py. **Cost.** None.
