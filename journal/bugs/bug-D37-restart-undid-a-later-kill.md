# D37: a `restart` that waited undid a later `kill`, and emptied the disk

**Found by** an independent tester, a model, who tried T73's second fix, which caused it. A client sent `restart` with an empty disk twice, gave up, and sent `kill`, which was answered 200.

**Cause.** Actions that waited for a disk had no queue. The `kill` passed the second `restart`, which then ran.

**Fix.** The conductor carries out all actions in the order in which they came. The front port gives up an action's lane only once the conductor has taken its connection.

**Test.** `test_d37_…` in tests/testbed/test_orders.py, which failed without the fix.

**Cost.** While one action waits for a controller's disk, all that come after it wait too, for up to 7 s each time.
