# Q2: `plan` promised video where the time cannot reach

**Found by** an independent tester, a model (`planning/plan-ignores-short-guard.py`).

**How it showed.** A row of 10 relays with a guard of 0.4 µs was "6 Mbps, proven best". In a run, half never lit.

**Cause.** The clock's bound grows with each hop and must stay within half the guard. Nothing weighed that against the plan.

**Fix.** planner/time_reach.py estimates how far the time gets. `plan` and `api.plan` prefer a tree that it crosses, and else refuse and name a guard that would
do. Within the estimate's error they warn. `explain` and `export` give no layers beyond it. The fit is to simulated rows of 50: with 15 slots a sender, guards
of 0.4, 0.6, 0.8, 1 and 1.5 µs lit 4, 8, 13, 18 and 33 relays. With one slot, 1, 1.5, 2, 3 and 4 µs lit 3, 6 to 7, 10 to 11, 19 to 25 and 37 to 50.

**Test.** Two tests in tests/planner/test_true_answers.py, one of which simulates the advised guard.

**Left.** The estimate ignores loss. `api.score` does not use it.

**Cost.** None at the default guard, where it allows 128 hops of one slot before it warns.
