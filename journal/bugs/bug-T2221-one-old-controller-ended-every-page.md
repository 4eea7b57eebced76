# T2221: one controller with an earlier folder ended every page

**Found by** a tester, a model, on real processes. The page exited 2 at every start, and advised copying the outdated mesh.

**Cause.** The page raised at any bulletin of another mesh. It also followed whichever run it heard first, so an outdated head-end or controller could have held it for good.

**Fix.** `operator/run_choice.py` chooses the run. It prefers that of most controllers, then the folder's own, then the one that is being followed, and never takes one of another mesh. The page exits only if most controllers run another mesh. Otherwise it logs the outdated controller, which counts as down.

**Cost.** An outdated page that hears only a minority waits with a warning, where it used to exit.

**Tests.** tests/web/test_run_choice.py.
