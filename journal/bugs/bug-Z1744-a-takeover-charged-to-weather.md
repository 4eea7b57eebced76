# Z1744: the darkness of a takeover was charged to the weather

**Found by** a model, in the report of an hour on real processes. The active head-end was killed six times, and each time the report and the operator's page said that nobody went dark. Each time about 200 access points were dark for 0.4 to 0.6 s, and that was laid to some link that had just passed 20% loss.

**Cause.** With a standby, the loss of the active head-end breaks no path, so blame fell to the gravest recent failure. Any link that turns unusable counted as graver, and on a rough night there is always one.

**Fix.** The loss of the active head-end of two is graver than anything else. The standby's is not. A failure that broke a relay's own path still comes first.

**Test.** `test_z1744_a_takeover_is_not_charged_to_weather_that_came_with_it`, in tests/audit/test_overlapping_failures.py and tests/web/test_operator_costs.py.

**Cost.** None. No verdict depends on which failure is blamed.
