# F2541: a page that restarted while it watched an order did not take it back (open under the emulator)

**Found by** the model that fixed F2404, in its own design.

**Cause.** Once an order was stored, only the page's memory said that it was being watched. A page that started also knew of no removal, so it called an unproven one safe.

**Fix.** [The watch is stored with its order](../safe-to-switch-off.md#who-takes-an-order-back), with the part of the old tree that it concerns. Every page follows every watch, and ends it by one request, which the store grants once. Nothing is safe while its watch stands.

**Not chosen.** A file on the page's disk would have to be known not to be stale, or a page that returned days later could undo a drain that another had called safe.

**Cost.** One more commit before "safe", which therefore needs a majority. A page that starts waits 3 s before it blames the way round, since it cannot tell whether a failure has just ended.

**What is left.** Under the emulator the page is part of the conductor, and keeps its watches in memory, as it does its waiting orders. A conductor that takes over has none, and an expected failure shows that. No fix was tried. The emulator's order client asks for whatever its world shows, so the watch would have to become part of that world, and its end a commit in every run with a drain.

**Tests.** `test_f2541_...` in tests/web/test_take_backs.py, tests/web/test_detours.py and tests/model/test_lost_orders.py. `finds/third-take-backs/page-restarts-while-it-watches.py` kills the page of real roofs just after the order. In one run each, a drain, an `apply` and a drain in format 1 were taken back, after 3.0, 1.7 and 3.9 s of darkness.
