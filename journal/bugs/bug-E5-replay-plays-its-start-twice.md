# E5: a replay played the start of its file twice

**Found by** an independent tester, a model, on real processes.

**Cause.** The loop was rounded up to whole seconds, and the looping source filled the rest.

**Fix.** The loop has whole laps, and the last picture holds for the rest.

**Test.** `test_e5_a_replay_…` in tests/video/test_loops.py.

**Tried or weighed.** A loop of the exact length would need a stored group for nearly every picture. It was not built.

**Cost.** A replay rests for up to a second at the end of its file.
