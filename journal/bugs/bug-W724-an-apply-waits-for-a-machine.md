# W724: `apply` said "in force" while a new roof's machine was away (partly fixed)

**Found by** a tester, a model, on real processes. The old path stood, and the run then exited 1 with `apply-not-in-force`.

**Cause.** The answer stopped waiting for the roof, and did not say so.

**Fix.** It says that the mesh is stored, and names the new roofs that are still off.

**Still open.** The contract wants the change in force in 3 s, or refused, so the audit is right and is unchanged. Dropping the old path would darken viewers, and the manual allows a roof whose machine is down.

**Tests.** Those named W724 in tests/web/test_orders.py and, expected to fail, in tests/simulation/test_judges_excuses.py.

**A later attempt** is in journal/paths/w724-refuse-an-apply-that-waits.patch. The finders' scripts passed with it, but its rewritten test of real processes did not finish beside load, so it is not applied.
