# M1: several orders in a minute can change a viewer's layers more than four times

**Open.** An order is no failure, so the limit of four unasked layer changes a minute still binds. Each order's repair may take a layer, and the search then gives it back. Nothing counts those.

On old-town with its real losses and one guarantee of 6 Mbps, four drains and an undrain in 22 s gave 13 access points five changes. Without the guarantee the most was four. Nobody lost the base layer.

A drain is in no hurry, so its repair could be followed by a search before either is committed, which would make one change of two. A trial of that did not finish. The other way is to hold a layer back from
whoever has had three changes, which costs rate.

Test: `test_m1_orders_in_quick_succession_leave_layers_steady` in `tests/simulation/test_maintenance.py`.
