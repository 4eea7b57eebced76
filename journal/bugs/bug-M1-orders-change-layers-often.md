# M1: orders that each take one more layer can make a fifth change

**Open, but narrowed.** A relay [holds back a layer that keeps coming and going](../standing-orders.md), and so leaves room for two more falls. A fall and a rise, and then three orders that each take another layer, still make five changes in a minute.
No run has shown it. Dropping the viewer to the base at the fourth change would exclude it, and cost nearly all of that viewer's rate for a minute.

Test: `test_m1_orders_that_each_take_one_more_layer_leave_at_most_four_changes` in `tests/simulation/test_maintenance.py`.
