# D2925: a give-back drops a drain whose way round was cut (open)

**Found by** a tester, a model, in the fix of [D2827](bug-D2821-a-give-back-dropped-a-harmless-drain.md), with `finds/fifth-orders/give-back-drops-a-drain-past-a-cut.py`.

**Cause.** The head-end works out from the mesh file whose darkness an operator had accepted. The leader judges by the links that work, and refuses the drain.

**Not fixed.** It was found too late for a fix to be tried. The leader could judge the merged orders against the copy's own, and not against the stored ones.

**Test.** The case D2925 of `test_f2643_...` in tests/controller/test_lost_orders.py is expected to fail.
