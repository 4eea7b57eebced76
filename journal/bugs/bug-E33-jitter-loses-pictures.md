# E33: stamps that jitter by 3 ms lost a quarter of the pictures

**Found by** an independent tester, a model, on real processes. 102 of 384 were never shown.

**Cause.** E24's fix forgave 2 ms at the edge of a tick, which is rounding and not a camera's jitter.

**Fix.** A picture whose tick is taken may have the next if it is within 0.4 of its own length, so 13 ms at 30 a second.

**Test.** `test_stamps_that_jitter_lose_no_picture` in tests/video/test_timeline.py.

**Cost.** A picture can be shown up to 13 ms later than before.
