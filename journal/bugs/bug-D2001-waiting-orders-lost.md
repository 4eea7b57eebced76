# D2001: waiting orders were lost with the page, or refused in silence

**Found by** a reviewer and a tester, both models. Three orders were told that they would be carried out. The page restarted, and two or three never were.

**Cause.** They were tasks in the page's memory, and nobody read the result of one that ended late. A waiting `apply` could also be refused for want of a majority, by a page that had yet to notice its return.

**Fix.** The page writes an order to its folder before it says that the order waits, and says so if it cannot. `/status`, the page and the log give each outcome, under the emulator too. Before the page itself refuses a waiting order, it has a receipt show that it is in touch. The random load showed that it may still count controllers as down then, so a waiting order is never refused for that. A file may be read days later, so a notice whose time has passed meanwhile is refused.

**Cost.** A synced file for each order that waits, and one more commit for such a refusal. Under the emulator a waiting order still ends with the run, as its answer says.

**Tests.** `test_d2001_...` in tests/web/test_waiting_orders.py, and in tests/faults/test_order_client.py.
