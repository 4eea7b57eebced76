# T824: a short pause of the old gateway costs it the only working cable (open)

**Found by** a tester, a model, as a hole in T820's fix. The old gateway stood in for a new one that no head-end reached, and was paused for 1 s. The city then stayed dark.

**Cause.** `Desk._needs_an_old_cable` goes by the moment. While neither gateway has video it lets the move go ahead, and nothing takes that back. No fix has been tried.

**Test.** The expected failure in tests/faults/test_replaced_paths.py.
