# W10: a refused `restart` was carried out

**Found by** an independent tester, a model, which asked for a restart while the relay's shard was stopped. The answer was 400, and the relay came
back.

**Cause.** The refusal was worked out from the result of carrying the action out.

**Fix.** Nodes that could not follow are taken out first. A `kill` of a node that was waiting to be restarted now names it in the answer, since it
does hold it dead.

**Tests.** `tests/testbed/test_orders.py`.

**Cost.** None.
