# F7: with long frames, listeners kept losing the base layer

**Found by** an independent tester, a model, on real processes (`air/long-frames-flicker.py`).

**Cause.** A relay's naps were counted in frames, and a picture's deadline in seconds. Sixteen frames of 50 ms took most of a picture's second.

**Fix.** The first build of 0.3.0 woke a listener before its next picture was late, which cured frames of up to 60 ms. With 100 ms its margins, also in frames, still cost ten changes a minute.
Now `relay/naps.py` shortens every nap in frames so that it is no longer in time than with the standard radio.

**Test.** `test_f7_...` in tests/simulation/test_other_radios.py. All four frame lengths fail on 0.2.0, and 100 ms on the first build.

**Cost.** A relay with long frames wakes about as often in a second as one with standard frames, and no longer less often. Frames of 10 ms or less are untouched.
