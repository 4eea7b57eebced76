# E19: a lone SRT source that could not be fetched was not refused

**Found by** an independent tester, a model, on real processes.

**Cause.** The check passed SRT by, since libsrt's threads would not survive the head-end's fork.

**Fix.** It is made in a process of its own.

**Test.** `test_e19_…` in tests/video/test_ingest.py.

**Cost.** Such a launch takes a moment longer.
