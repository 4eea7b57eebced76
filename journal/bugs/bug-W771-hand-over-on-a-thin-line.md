# W771: a hand-over on a thin line lost a picture

**Found by** a model, in the simulator, while fixing T686. Viewers froze for 0.1 s.

**Cause.** A lean feed goes in every third frame. The active head-end resigned once its packetizer was empty, with its last packets still waiting for that feed.

**Fix.** It resigns only when they have gone. It also waits up to a second for arrears before it begins to leave.

**Test.** `test_w771_…` in tests/head_end/test_dips.py. The case of 9.1 s failed without the fix.

**Cost.** Such a hand-over takes a few frames longer.
