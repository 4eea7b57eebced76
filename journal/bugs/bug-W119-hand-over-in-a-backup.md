# W119: a hand-over jumped in a backup film

**Found by** an independent tester, a model, on real processes. After the standby's restart viewers went from 11 s to 22 s.

**Cause.** A backup plays only while it is on the air, and only the head-end that had played it knew for how long.

**Fix.** The active head-end's word to the other carries its place in each film. The standby seeks there, or reads on if it is near.

**Tried or weighed.** Passing the places through the conductor would not serve nodes that run without one.

**Test.** `test_w119_a_standby_…` in tests/sources/test_films_go_on.py.

**Cost.** Some bytes in each word. A lone head-end that restarts still joins a backup by air time.
