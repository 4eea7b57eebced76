# W1701: on real roofs, a slow encoder left the whole city with the base layer

**Found by** a model, while tracing why 200 relays over IP lacked layers. In one run of 20 relays everybody had only the base layer for over a minute.

**Cause.** The head-end waited for an encoder that was over seven pictures behind. The emulator's air waits with it, but real air does not. So its stamps and feeds were late, and it took its line for thin.

**Fix.** On real roofs it never waits. A late picture is dated as if it had, so the delay hides it. No picture is begun while 24 are unfinished.

Five relays ran on real processes, once each way, and the encoder had a seventh of a core for 8 s. Before, viewers had only the base layer until over 10 s after that, and froze for up to 1.5 s. Now they have all five again at once, and freeze for up to 1.1 s.

**Test.** The one named W1701 in `tests/encoding/test_head_end_pace.py`.
