# W1007: costs charged to the wrong event

The report charged a drain's or a guarantee's cost to an earlier loss, and the page to lossy links.

**Cause.** Both guessed afterwards what a plan had been for.

**Fix.** Both read the reason that the leader stores (journal/epoch-reasons.md).

**Tests.** tests/web/test_morning_report.py and test_lossy_links.py.
