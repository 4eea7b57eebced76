# T48: a file whose storage gave an error crashed the head-end

**Found by** an independent tester, a model, on real processes. With the backup's folder unreadable, the head-end crashed 7 times in 18 s and the city stayed dark, though the first source was sound.

**Cause.** `Path.exists` raises for any error but a missing file, and a lap expected only FFmpeg's errors.

**Fix.** Any OSError ends the lap, so the file is down until it opens again. The replay's and the launch's ways in already caught it.

**Test.** `test_t48_…` in tests/video/test_loops.py.

**Cost.** None.
