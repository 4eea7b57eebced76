# E15: a hand-over to a restarted standby replayed up to 8 s of the film

**Found by** an independent tester, a model, on real processes.

**Cause.** A seek lands on the keyframe before its target, and the film played from there. A head-end also read one moment for each call, and not for each tick.

**Fix.** What comes before the target is decoded and dropped. Skipped ticks are skipped in the film, and a lap is made to fit the file's stated length, so that its place follows from the tick.

**Test.** `test_e15_…` in tests/video/test_loops.py.

**Cost.** After a restart the first picture can take as long as decoding a group. Past half a second viewers see the slate meanwhile.
