# W724: an `apply` waited for a new roof's machine, and was not refused

**Found by** a tester, a model, on real processes. The old path stood, and the run then exited 1 with `apply-not-in-force`.

**Cause.** The contract wants the change in force in 3 s, or refused. An `apply` that had been taken could only wait.

**Fix.** One that must start a roof on a machine that is away is refused at once. If the machine is lost just after, or the change is late for any other reason, it is [taken back](../orders-in-the-controllers.md) at 2.9 s, and the refusal goes on record.

**Cost.** The `apply` must be given again.

**Tests.** `test_w724_...` in tests/faults/test_order_client.py, tests/simulation/test_rollouts.py and tests/cluster/test_growth.py.
