# M3: a drained relay starved beside a lit parent

**Fixed. Found by** an independent tester, a model, on real processes.

A listener asks its best-heard sender for repairs. A drained relay passes nothing on, so that sender could be one which only the drained relay joined to a gateway, and which had no video. It now asks the neighbour that is first with new stamps.

Test: `test_a_drained_relay_asks_no_neighbour_behind_it_for_repairs` in `tests/simulation/test_maintenance.py`, which failed before.
