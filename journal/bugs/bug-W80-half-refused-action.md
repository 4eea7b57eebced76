# W80: an action on two relays, one of them out of reach, answered 200 and dropped that one

**Found by** an independent tester, a model, with a stopped shard.

**Cause.** A `resume` or `restart` was cut down to the nodes in reach, and refused only if none was left.

**Fix.** It is refused whole, and the answer names the nodes that cannot follow. That holds for `"all"` too, so the page's **Restore all** names the nodes in reach while a machine is away.
The opposite case is an action that fails late, on a controller's disk. Its error now says that the rest goes ahead.

**Not built.** Keeping the rest for later, as a scenario's event is kept, would answer 200 for something that may never happen.

**Tests.** Those that name W80 in `tests/faults/test_orders.py` and `tests/web/test_operator_page.py`.
