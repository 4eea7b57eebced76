# E81: a live HLS playlist that listed a day of segments slowed the air

**Found by** an independent tester, a model, on real processes. At 72 hours the air ran at 0.8 of real time, with slate and silence.

**Cause.** Each reload and each segment went through every line, in the head-end's own interpreter.

**Fix.** Only the newest 2,000 segments are kept, with the key and the initial section that they need.

**Test.** `test_e81_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** A reader that is over 2,000 segments behind skips ahead. A playlist whose byte ranges state no offsets is kept whole.
