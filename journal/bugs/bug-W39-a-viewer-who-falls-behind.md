# W39: the outside checker passed a viewer who fell ever further behind

**Found by** a reviewer, a model, who had written none of the judges, by stretching a real viewer's times so that it left 3.3 s behind.

**Cause.** Since the first build of 0.3.0, a viewer who left while pictures were still coming was credited with every later picture, however old.

**Fix.** It is credited only with those of the last 2.2 s: the 1.2 s that a relay may wait, and 1 s for which the witness may be held up.

**Test.** The forgery marked W39 in tests/outside/test_testimony.py.

**Cost.** None.
