# Q2: the top rate for nobody, and a dead gateway that served

**Found by** an independent tester, a model (`planning/top-rate-for-nobody.py`).

**How it showed.** With no reachable access point, `plan` said "6 Mbps, proven best: each of 0 access points". With the only gateway dead, `api.score` counted
its access points.

**Cause.** The least of no rates defaulted to the top. A dead relay was only its links being down, which leaves a gateway its own viewers.

**Fix.** With nobody reachable the floor and the rates are 0. `Conditions` names its dead relays, and `score.reachable` is the one answer to who counts. The
special case in `explain` is gone.

**Test.** `test_no_rate_is_claimed_for_nobody` and the next in tests/planner/test_true_answers.py.

**Cost.** A mesh with no access point now scores 0, and not the top rate.
