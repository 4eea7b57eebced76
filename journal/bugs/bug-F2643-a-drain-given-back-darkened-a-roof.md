# F2643: a drain that was given back darkened a roof

**Found by** a tester, a model, in the fix of [D2403](bug-D2403-restore-takes-a-stale-head-ends-orders.md). The store had gone on from a stale copy, and the operator drained a roof's second way in. The other head-end then gave back the drain of its first, and the roof was dark.

**Cause.** Each drain had been tried against its own orders, and the two together never.

**Fix.** If the merged drains and mesh are those of neither side, the request may darken nobody. After a refusal the head-end asks again without the copy's mesh and format, then without its drains instead, and then without all three. So the later order stands, and the copy's other orders still come back.

**Cost.** The earlier drain is then given up, which the head-end logs.

**Test.** `test_f2643_...` in tests/controller/test_lost_orders.py.
