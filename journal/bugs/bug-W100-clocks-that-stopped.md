# W100: a rescue stopped an order's clock, and a pause excused a false row

**Found by** two checkers, models, with planted breaches.

| Hole | Fix |
|---|---|
| An `apply` or drain needed 3 s with no rescue, so a rescue that went on excused it for ever. | A rescue stops no clock, in either judge. |
| Nor did an `apply`'s clock run while nobody was reachable. | It must then be stored within 3 s. The audit now fails M4's last case, as the outside checker did. |
| A resumed relay's last row was excused until it wrote another. | It is excused for as long as noticing a break takes. |
| An `apply` that another followed within 3 s was not checked, and the outside checker counted only links. | Both came with the recovered work. |

**Tests.** Those named W100, and two on applies in tests/simulation/test_judges_of_orders.py. **Cost.** None.
