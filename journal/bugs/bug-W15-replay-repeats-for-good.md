# W15: a replay on a busy machine repeated a quarter of its pictures for good

**Found by** an outside check, a model.

**Cause.** A group that was encoded in a hurry was cached with its repeats, and the record did not say what a picture showed.

**Fix.** The first build of 0.3.0 mended it. `video/retakes.py` encodes such groups again off the clock, and the report counts repeats.

**Test.** `test_a_replay_replaces_its_repeats_…` in tests/video/test_ladder.py, and tests/video/test_shows.py.

**Cost.** Some CPU until the retakes are done.
