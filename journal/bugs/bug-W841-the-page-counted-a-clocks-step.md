# W841: the standalone page counted a step of the clocks as time

**Found by** a tester, a model. After all clocks stepped on by an hour, an outage of 4.6 s read 3,603 s. After a step back, every total froze.

**Cause.** The page measured time by the controllers' frames. Without the emulator, those follow the wall clock.

**Fix.** There it takes only the first frame from them, and counts on by its own steady clock whenever one is heard.

**Test.** `test_w841_...` in tests/web/test_reported_view.py.

**Cost.** After a step, `frame` in `/status` differs from the air's until the page is restarted.
