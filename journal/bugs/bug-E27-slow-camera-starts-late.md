# E27: a slow RTMP camera without sound started late

**Found by** an independent tester, a model, at one picture a second. The slate stayed for 8 s, against 3.6 s in 0.2.0.

**Cause.** The fix of E1 waits for ten messages to see whether there is sound, with no limit in time.

**Fix.** It also stops after a second of the stream's own time.

**Test.** `test_a_slow_camera_without_sound_is_opened_after_a_second_of_it`.

**Cost.** None.
