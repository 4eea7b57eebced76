# Q4: the API took plans and meshes that no file could hold

**Found by** an independent tester, a model (`planning/api-takes-plan-that-does-not-fit.py`).

**How it showed.** `api.repair` returned colliding plans, raised IndexError or hung.

**Cause.** The API was the planner's own functions, which trust their callers. Only the commands checked.

**Fix.** api.py wraps them, and model/checks.py checks each argument. A mesh is written out and read again, so it meets the file's own checks and no copy of
them.

**Test.** tests/planner/test_api_checks.py.

**Cost.** Each call checks the plan's rules. `api.score` no longer scores a plan that breaks them.
