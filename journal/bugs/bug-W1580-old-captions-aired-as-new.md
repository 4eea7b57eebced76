# W1580: a head-end that had been paused aired a captioner's old lines as new

**Cause.** On waking it read the lines that had queued, while it still took itself for active. It then stood by, and they waited until it next made pictures, 38 s later.

**Fix.** After any second without a picture, the captioner forgets what was showing, and drops the lines that came over a second before. That covers a pause and a spell as the standby alike.

**Test.** `test_w1580` in tests/head_end/test_captions.py.
