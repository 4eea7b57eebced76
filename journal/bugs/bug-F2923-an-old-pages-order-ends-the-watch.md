# F2923: any order from a page of 0.5.0 ends every watch (open)

**Found by** a tester, a model, with `finds/fifth-orders/old-pages-order-ends-the-watch.py`. A new page drained a roof, and an old one gave a guarantee. The way round then failed, and nothing took the drain back.

**Cause.** Such an order does not say what it was about, and may have been the same drain with `--anyway`. So [the annex](../orders-that-wait.md#format-1) has it end every watch.

**Not fixed.** It was found too late for a fix to be tried. An order that changes only guarantees, notices or the source cannot have been that drain, so a newer leader could keep the watches then.

**Test.** `test_f2923_...` in tests/model/test_outbox.py is expected to fail.
