# Q11: a repair left somebody on the base layer whom a second call lifted (open)

**Found by** an independent tester, a model, as a lead. It repeated: in 1,172 repairs of small lossy meshes a second call changed 9 plans, one from 0.4 to 6.0 Mbps.
The controller soon made that call, but `api.repair` and what-if answers stopped at the first.

**Cause.** What each relay is owed comes from the plan before the repair. A pass that raised the floor, or freed slots as it ended, did not look again at those whom it had passed over.

**Tried.** Another pass while one leaves somebody dark, or on the base layer and asking for more, and fewer than the pass before, within 100 searches for slots.
In 1,992 repairs a second call then changed 6 plans, all in frames of 6 or 10 slots, and no lowest rate. But one simulated fault test failed in the last run with it, and there was no time to learn whether this was the cause. So it was left out.

**Test.** `test_a_second_repair_lifts_nobody_whom_the_first_left_behind` in `tests/planner/test_lossy_cities.py`, expected to fail.

## The attempt, against planner/local/repair.py

```diff
@@ -37,13 +37,35 @@ def repair(mesh: Mesh, plan: Plan, conditions: Conditions, *, whole_layers: bool
 
     It is `plan` itself if nothing is needed. The same arguments always give the same plan.
     """
+    searches, fewest = 0, len(plan.rows)
+    while True:
+        plan, draft = _one_pass(mesh, plan, conditions, whole_layers)
+        if draft is None:
+            return plan
+        # The pass may have raised the floor or freed slots for those whom it left behind.
+        searches, left = searches + draft.slot_searches, _left_behind(draft)
+        if not 0 < left < fewest or searches > SLOT_SEARCHES:
+            return plan
+        fewest = left
+
+
+def _left_behind(draft: Draft) -> int:
+    """How many are dark, or have only the base and ask for more."""
+    heard = draft.heard()
+    return int(np.count_nonzero(draft.live & ((heard == 0) | ((heard == 1) & draft.asking[2:].any(axis=0)))))
+
+
+def _one_pass(
+    mesh: Mesh, plan: Plan, conditions: Conditions, whole_layers: bool
+) -> tuple[Plan, Draft | None]:
+    """With its draft, unless another pass would be needless or would mean another search."""
     for shun in ("poor", "nothing"):
         draft = Draft(mesh, plan, conditions, whole_layers=whole_layers, shun=shun)
         base_only = (draft.promised == 1) & (draft.floor > 1) & draft.asking[2:].any(axis=0)
         returned = draft.live & ((draft.promised == 0) | base_only)
         intact = (draft.in_tree() >= draft.promised * draft.live).all()
         if intact and not (returned.any() or len(draft.lacking())):
-            return plan
+            return plan, None
         floor = draft.usual_floor(np.where(returned, draft.top, draft.promised))
         owed, untouched = np.where(returned, floor, draft.promised), draft.checkpoint()
         if (served := serve_again(draft, owed, floor)) or not draft.network.poor().any():
@@ -51,7 +73,7 @@ def repair(mesh: Mesh, plan: Plan, conditions: Conditions, *, whole_layers: bool
     if not served:
         wider = replan(mesh, plan, conditions, steps=BASE_STEPS, reserve=False, whole_layers=whole_layers)
         if wider and Draft(mesh, wider, conditions).shortfall()[0] < draft.shortfall()[0]:
-            return wider
+            return wider, None
     fit(draft)
     best, least = draft.checkpoint(), _harm(draft)
     tries = min(TRIES, SLOT_SEARCHES // max(1, draft.slot_searches))
@@ -63,7 +85,8 @@ def repair(mesh: Mesh, plan: Plan, conditions: Conditions, *, whole_layers: bool
         if (harm := _harm(draft)) < least:
             best, least = draft.checkpoint(), harm
     draft.restore(best)
-    return draft.finish()
+    repaired = draft.finish()
+    return repaired, draft if served and repaired is not plan else None
 
 
 def _harm(draft: Draft) -> tuple[int, ...]:
```
