# Z3: Firefox froze on the viewer's page with sound

**Found by** the browser tests, and traced by an outside check, a model. It counted 12 frozen loads of 209 on busy cores, and 4 of 66 on idle ones.

**Cause.** The page read `AudioContext.outputLatency`. On its first read, Firefox 153 holds the audio graph's lock while it asks its parent process. The parent needs
PulseAudio's lock, which is held during a callback for more sound, and that callback needs the graph's lock.

**Fix.** The page does not read it. In the same check, none of 303 loads then froze.

**Test.** `test_sound_is_due_with_its_picture_before_and_after_a_hiccup`, whose `AudioContext` throws if the latency is read.

**Failed attempts.** The canvas was blamed first, and a retry was put into the tests; [the viewer's page](../viewer-page.md) has those trials. The retry is gone.

**Cost.** On the canvas, sound is up to 50 ms later than before.
