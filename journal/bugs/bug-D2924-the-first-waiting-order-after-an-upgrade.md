# D2924: a waiting order is refused for old orders of 0.5.0 (open)

**Found by** a tester, a model, with `finds/fifth-orders/first-waiting-order-after-upgrade.py`. A page started before the majority and took a notice. It then listed that as refused, since "other orders have been stored". None had.

**Cause.** A page that has read no orders can tell later ones only by their frames, and 0.5.0's have none. They count as later. The tester also saw it once a newer leader had dated them, probably since the page judges by the store's earlier commits first.

**Not fixed.** It was found too late for a fix to be tried. To count an undated order as earlier would let a waiting order undo a later one.

**Test.** `test_d2924_...` in tests/model/test_outbox.py is expected to fail.
