# T824: a short pause of the old gateway costs it the only working cable

**Found by** a tester, a model, as a hole in T820's fix. The old gateway stood in for a new one that no head-end reached, and was paused for 1 s. The city then stayed dark.

**Cause.** `Desk._needs_an_old_cable` goes by the moment. While neither gateway has video it lets the move go ahead, and nothing takes that back.

**Fix.** Once a new gateway that has been started is found unfed, only its video ends the wait. One that has yet to start is not waited for in that way, since it may need the move in order to start.
A pause of the head-end had the same effect, and has the same cure.

**Cost.** The wait is in memory, so a new order or a restart of the air's command judges the moment afresh.

**Test.** `test_t824_...` in tests/faults/test_replaced_paths.py.
