# D2407: a second upgrade puts back the orders of the first (open)

**Found by** a tester, a model. A network was upgraded, took a drain, and was rolled back to 0.5.0, under which it lost its whole store. New orders were confirmed. When the head-end was upgraded again, the old drain replaced them.

**Cause.** The head-end's file of orders ([D2007](../orders-that-wait.md)) outlived the rollback. Release 0.5.0 neither updates it nor leaps its serials, so the file outranked the later orders.

**Not fixed.** No fix was tried before the release. By serials this looks just like a restored store, which must take the file's orders. The manual now says to delete the file at a rollback.

**Test.** `test_d2407_...` in tests/controller/test_lost_orders.py is expected to fail.
