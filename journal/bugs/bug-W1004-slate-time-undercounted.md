# W1004: the audit counted 54 s of slate where viewers had 80

**Found by** a tester, a model, with a source that never came, on a large mesh and few cores.

**Cause.** Each picture counted for the time until the next, but at most for the mean interval. A busy encoder gives its pictures in bunches, so the long waits between bunches were cut short and the short ones within them were not made up.

**Fix.** A picture counts until the next. What the cap was for is now subtracted by name: time with no working head-end, and time for which the record lacks pictures. Held pictures had the same fault and have the same fix.

The tester's script now finds 15.0 s of 15.0, with the air at 0.45 of real time.

**Tests.** `test_w1004_...` in tests/audit/test_verdicts.py.
