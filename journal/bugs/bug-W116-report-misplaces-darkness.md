# W116: `report` charged darkness to the wrong event, or to none

**Found by** an independent tester, a model.

| Shown | Cause | Fix |
|---|---|---|
| A drained roof's switch-off among the failures | The wait for a picture after its restart was charged to the kill. | Darkness that maintenance caused names an order, and no failure. |
| A drain's cost under "no event" | It belonged to nobody. | The page puts it, and lost layers, beside that order. |
| A hung viewer server's cost under "no event" | The same | It is charged to that server's event, among `other_failures`. |

**Tests.** Those named W116 in tests/simulation/test_records_of_orders.py and tests/audit/test_beyond_the_air.py. **Cost.** None.
