# E80: a slate in GIF, AVIF or HEIC counted as a source that was up

**Found by** an independent tester, a model, on real processes. With the camera dead, `/status` said "up" and `lanterncast_source_up` was 1.

**Cause.** A still was known by lasting one tick, and these formats give their one picture a longer time.

**Fix.** A backup with one packet in all is a still.

**Test.** `test_e80_…` in tests/video/test_stills.py, which failed without the fix.

**Cost.** A backup file is opened once more when it is measured.
