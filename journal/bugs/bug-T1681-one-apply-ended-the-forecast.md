# T1681: one `apply` made the air wait for all of a scenario's weather

**Found by** reading [T1460](bug-T1460-the-air-waited-for-the-conductor.md)'s fix.

**Cause.** A scenario with any `apply` was played event by event, lest a change of loss overtake the `apply` that adds its link.

**Fix.** An `apply` changes neither the number of an existing link nor what it really loses. So only events about links and access points that come or go keep their turn.
All changes of loss still do if one names "busiest" or "all", or, beside an `apply`, the whole air or several links of which one is new. Scripted viewers are then foreseen all the same.

**Tests.** tests/faults/test_forecast.py.
