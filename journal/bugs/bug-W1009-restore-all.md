# W1009: restore all

Restore all was logged as a failure, filled the report's table, stopped half way on a reload, and switched on drained roofs.

**Cause.** The browser set every loss to 0, and then sent a request for each rate.

**Fix.** `POST /restore` works out what differs from the mesh, and goes on if the browser leaves. The record still has an event for each rate, since the contract's `loss` has one. The report folds those into a row, and keeps the costliest rows.

**Tests.** tests/web/test_plain_words.py and test_morning_report.py.
