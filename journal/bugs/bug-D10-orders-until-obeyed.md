# D10: a `resume` that was confirmed was lost

**Found by** an independent tester, a model, which resumed a relay just as its machine's cable was pulled. The answer was 200, and the relay stayed
stopped.

**Cause.** Orders were sent once. When the keeper came back the conductor took its word on who was paused. A lost `pause` was undone in the same way,
a lost `disk: empty` was redone with the disk kept, and a scenario's `resume` for a machine that was away was dropped.

**Fix.** Orders are numbered, confirmed, and given again after each roster (`testbed/orders.py`). The roster is read as it will be once they have been
obeyed.

**A first attempt** replayed them to a new keeper too. An existing test showed that this can give one life to two processes. So a new keeper gets
fresh orders, and only the disk that was asked for is carried over. If the old keeper obeyed and died before saying so, the disk is emptied twice, and
both times are on record.

**Tests.** `tests/testbed/test_orders.py`.

**Cost.** One small message for each order. The keepers' protocol has changed.
