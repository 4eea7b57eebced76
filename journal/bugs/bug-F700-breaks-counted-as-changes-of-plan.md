# F700: after an order, two short breaks held a roof on the base layer

**Found by** a tester, a model, on real processes. Viewers had one layer for about 40 s, while the plan sent all three.

**Cause.** A relay counts its layer changes by what the neighbours that it hears are to send. While its parent was silent, that was a standby's base layer, so each break counted as a fall and a rise. Only the stamps could say that a failure was to blame, and they say it late.

**Fix.** A relay whose best sender falls silent counts nothing for 3 s, as when the stamps tell of a failure.

**Test.** `test_f700_...` in tests/simulation/test_orders_in_time.py.

**Cost.** An order's fall and rise that both come within those 3 s go uncounted.
