# D2407: a second upgrade put back the orders of the first

**Found by** a tester, a model. A network was upgraded, took a drain, and was rolled back to 0.5.0, under which it lost its whole store. New orders were confirmed. When the head-end was upgraded again, the old drain replaced them.

**Cause.** The head-end's file of orders ([D2007](../orders-that-wait.md)) outlived the rollback. Release 0.5.0 neither updates it nor leaps its serials, so the file outranked the later orders. By serials this looks just like a backup from 0.5.0 that has been restored, which must take the file's orders.

**Fix.** The two differ in when 0.5.0 last wrote to the store, and generations are numbered by the clock. Each swap now carries that generation after the eight random bytes of its id, and an id without it is 0.5.0's. A founding renumbers the last revision, so the first reader takes the generation from the ancestry. The leader ignores a file whose serial is below that generation's, and dates 0.5.0's orders with a serial and a receipt of their own. A head-end that is upgraded before the controllers offers a leader of 0.5.0 nothing from its disk.

**A wrong guess.** The head-end first went by the controllers' statements of their release. Its test passed, but a run with the head-end upgraded first showed the bug again, since statements go only to controllers. It now goes by the greeting on each line.

**Not chosen.** A new field in the head or the heartbeat would be set in format 1. Keeping the orders in a file that 0.5.0 overwrites would miss a head-end that was off throughout. Dating whatever has a small serial fails, since a restored backup is led, and so written to, before any head-end is heard.

**Cost.** One commit at an upgrade. An order that waits through it in format 1 is refused, as after any other page's order.

**Tests.** `test_d2407_...` in tests/controller/test_lost_orders.py and tests/store/test_client.py. The script passes with a real 0.5.0, also with the head-end upgraded first.
