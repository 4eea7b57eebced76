# W524: what was not judged was called kept

**Found by** an independent checker, a model, which [read c5b91e6c..f061c24c](../checking-the-kinder-judges.md). The report listed such time, and beside it said "Every promise was kept", with exit 0.

**Fix.** There is a fourth verdict, *not judged*. `audit` exits 3 for it, the headline and the morning report give its seconds, and `swarm` does not count such a run as clean. `run` and `simulate` still exit 0, and the worst-served rate stands.
*Not shown* was not reused: it means missing evidence, fails a swarm, and never applies to `simulate`.

**What it showed.** Several honest simulations would have lost their clean verdict, since any outage near both an order and a failure was unjudged. One is now the failure's if that has just struck its own path, or a head-end's failure left a gap in what the air carried.

**Tests.** Those named W524 in tests/audit.
