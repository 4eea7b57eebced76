# 1260: the operator's page took a relay with no slots for one that sends nothing

**Seen.** By reading, once runs had backhaul. The page called promise 3 broken below any parent that sends only on backhaul, and listed the roofs behind it as left out after a drain.
Its button that restores everything named a cut backhaul link as a link on the air, and left losses and throttles in place. It blamed airtime for a thin dish.

**Fix.** Each of these now asks `model.score` what a plan passes, by either kind of link.

**Tests.** tests/web/test_backhaul_page.py.
