# W117: the size cap changed the audit's account

**Found by** an independent tester, a model.

| Shown | What the cap had taken | Fix |
|---|---|---|
| A drained roof was "never safe to switch off", and its switch-off a failure | The plans that marked it | Under a cap, commits.jsonl says when the drained relays change, and those lines stay. |
| A chosen source counted as a backup | The line with `chosen` | A choice gives way only to a later choice. |
| `report record record.*` exited 2 | All of a record but its report.html | Such a folder is left out, and named. |

Keeping the plans instead would have let drains outgrow the cap. A record that 7de563e has already cut cannot get the first two back.

**Tests.** Those named W117 in tests/simulation/test_records_of_orders.py. **Cost.** Two lines for each drain.
